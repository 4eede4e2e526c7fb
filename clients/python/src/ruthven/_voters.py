"""The voters that the cluster has announced."""

import json
from urllib.parse import urlsplit

from ruthven._config import Config, is_loopback_host


class VoterDirectory:
    """What the header ``Ruthven-Voters`` has said, shared by the transports of one client."""

    def __init__(self) -> None:
        self.leader_name = ""
        self._index = -1
        self._addresses_by_name: dict[str, str] = {}
        self._removed_names: set[str] = set()

    def update_voters(self, header: str, sender_name: str) -> None:
        """The leader's list is current, even with a lower index, because a change can be undone."""
        value = json.loads(header)
        self.leader_name = f"replica-{value['leader']}"
        if value["index"] >= self._index or sender_name == self.leader_name:
            self._index = value["index"]
            self._addresses_by_name = {f"replica-{key}": address for key, address in value["http_addresses"].items()}
            self._removed_names = {f"replica-{replica_id}" for replica_id in value["removed"]}

    def merge_replica_names(self, config: Config) -> dict[str, str]:
        """Returns the certificate's common name by address. The file's own line for a voter takes precedence."""
        names = {address: name for address, name in config.replica_names.items() if name not in self._removed_names}
        for name, address in self._addresses_by_name.items():
            # Without TLS the token must not leave the machine.
            is_allowed = config.tls_context is not None or is_loopback_host(urlsplit(f"//{address}").hostname or "")
            if is_allowed and name not in config.replica_names.values():
                names.setdefault(address, name)
        return names or config.replica_names
