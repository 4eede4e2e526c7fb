"""The part of cluster.properties that an HTTP client needs."""

import os
import re
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from ruthven.errors import ConfigError

_ADDRESS = re.compile(r"(replica|learner)\.\d+\.(http_)?address")
_KNOWN_SETTING = re.compile(
    _ADDRESS.pattern
    + r"|(replica|learner)\.\d+\.(site|standby_after_s)|shard\.\d+\.(address|failure_domain|site)|slices"
    + r"|tls|cluster_id|credentials_directory|principal|server\..+"
)
_DEFAULT_SITE = "main"
_LOOPBACK_HOST = re.compile(r"localhost|127(\.\d{1,3}){3}|::1|(0:){7}1")


@dataclass(frozen=True)
class Config:
    replica_names: dict[str, str]
    """The common name that the certificate at each address must have."""
    cluster_id: str | None
    tls_context: ssl.SSLContext | None
    headers: dict[str, str] = field(repr=False)
    revoked_fingerprints: frozenset[str] = frozenset()


@dataclass(frozen=True)
class ReplicaSelection:
    """Selects one replica, or else the learners of a site, or else the voters."""

    replica_id: int | None = None
    site: str | None = None

    def find_replica_names(self, settings: dict[str, str]) -> dict[str, str]:
        """Returns the certificate's common name for the HTTP address of each selected replica."""
        names = {}
        for name, address in sorted(settings.items()):
            if name.endswith(".http_address"):
                kind, number, _ = name.split(".")
                site = settings.get(f"learner.{number}.site", _DEFAULT_SITE) if kind == "learner" else None
                if int(number) == self.replica_id or (self.replica_id is None and site == self.site):
                    names[address] = f"replica-{number}"
        if not names:
            condition = f"with ID {self.replica_id} " if self.replica_id else self.site and f"in site {self.site} "
            raise ValueError(f"no replica {condition or ''}has an http_address")
        return names


def is_loopback_host(host: str) -> bool:
    return _LOOPBACK_HOST.fullmatch(host) is not None


def find_config_file(config_file: str | os.PathLike[str] | None) -> Path:
    if path := config_file or os.environ.get("RUTHVEN_CONFIG"):
        return Path(path).absolute()
    raise ConfigError("no cluster configuration: pass config_file or set RUTHVEN_CONFIG")


def load_config(path: Path, selection: ReplicaSelection) -> Config:
    try:
        return _create_config(_parse_settings(path.read_text("utf-8")), path.parent, selection)
    except (OSError, ValueError) as error:
        raise ConfigError(f"{path}: {error}") from error


def _parse_settings(text: str) -> dict[str, str]:
    settings = {}
    for line_number, line in enumerate(map(str.strip, text.splitlines()), start=1):
        if not line or line.startswith(("#", "!")):
            continue
        name, separator, value = map(str.strip, line.partition("="))
        if not separator:
            raise ValueError(f"line {line_number} is not of the form name=value")
        if not _KNOWN_SETTING.fullmatch(name):
            raise ValueError(f"line {line_number}: unknown setting {name}")
        if value:
            settings[name] = value
    return settings


def _create_config(settings: dict[str, str], directory: Path, selection: ReplicaSelection) -> Config:
    replica_names = selection.find_replica_names(settings)
    credentials = directory / settings.get("credentials_directory", "credentials")
    principal = settings.get("principal", "admin")
    if not _requires_tls(settings):
        token = (credentials / f"{principal}.token").read_text("utf-8").strip()
        return Config(replica_names, settings.get("cluster_id"), None, {"Authorization": f"Bearer {token}"})
    # The errors of the ssl module omit the name of a missing file; those of resolve include it.
    context = ssl.create_default_context(cafile=(credentials / "ca.crt").resolve(strict=True))
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_cert_chain((credentials / f"{principal}.pem").resolve(strict=True))
    revocation_file = credentials / "revoked.conf"
    revoked = revocation_file.read_text("utf-8").split() if revocation_file.exists() else []
    return Config(replica_names, settings.get("cluster_id"), context, {}, frozenset(revoked))


def _requires_tls(settings: dict[str, str]) -> bool:
    hosts = [urlsplit(f"//{value}").hostname or "" for name, value in settings.items() if _ADDRESS.fullmatch(name)]
    is_loopback = all(map(is_loopback_host, hosts))
    value = settings.get("tls", str(not is_loopback)).lower()
    if value != "true" and not (value == "false" and is_loopback):
        raise ValueError(f"setting tls is {value!r}; expected true, or false if every address is a loopback address")
    return value == "true"
