"""HTTP requests with failover."""

import json
import logging
import os
import socket
import time
from collections.abc import Callable
from hashlib import sha256
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPMessage
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from ruthven._config import ReplicaSelection, load_config
from ruthven._sockets import connect_socket
from ruthven.errors import ConfigError, CorruptCutError, RequestError, UnavailableError

_FIRST_ATTEMPT_TIMEOUT_S = 1.0
_ROUND_DELAY_S = 0.05
# A replica with a foreign disk or an outdated registry gives these alone, so they count only from a majority.
_REPLICA_REFUSAL_CODES = frozenset({"wrong_cluster", "unauthenticated"})
_Result = TypeVar("_Result")


class Response(NamedTuple):
    headers: HTTPMessage
    body: bytes


class Transport:
    """Sends idempotent requests to one replica and moves to the next when that fails or redirects.

    It ignores the target of a redirect, so the credential reaches only the configured addresses.
    """

    def __init__(self, config_file: Path, selection: ReplicaSelection, timeout_s: float) -> None:
        self._config_file = config_file
        self._selection = selection
        self._timeout_s = timeout_s
        self._connection: HTTPConnection | None = None
        self._config_warning = ""
        self.replica_index = 0
        self.config = load_config(config_file, selection)

    def send_request(
        self, url: str, body: dict[str, str] | None, parse_response: Callable[[Response], _Result]
    ) -> _Result:
        """Sends a POST if there is a ``body``, else a GET. A response that does not parse counts as a failure."""
        deadline = time.monotonic() + self._timeout_s
        attempt_timeout_s = _FIRST_ATTEMPT_TIMEOUT_S
        failures: dict[str, Exception] = {}
        refusing_addresses: set[str] = set()
        while (remaining_s := deadline - time.monotonic()) > 0:
            try:
                return parse_response(self._send_attempt(url, body, min(attempt_timeout_s, remaining_s)))
            except (OSError, HTTPException, json.JSONDecodeError, UnavailableError, CorruptCutError) as error:
                address = self.config.addresses[self.replica_index]
                # An attempt that the deadline has shortened says nothing about the replica.
                if not (isinstance(error, TimeoutError) and remaining_s < attempt_timeout_s and address in failures):
                    failures[address] = error
                if isinstance(error, TimeoutError):
                    # Doubling lets a request that is slow on every replica finish.
                    attempt_timeout_s *= 2
            except RequestError as error:
                self.close()
                address = self.config.addresses[self.replica_index]
                failures[address] = error
                refusing_addresses.add(address)
                if error.code not in _REPLICA_REFUSAL_CODES or 2 * len(refusing_addresses) > len(self.config.addresses):
                    raise
            except BaseException:
                self.close()
                raise
            self.select_next_replica()
            if len(failures) >= len(self.config.addresses):
                time.sleep(_ROUND_DELAY_S)
        causes = "; ".join(f"{address}: {error}" for address, error in failures.items())
        raise UnavailableError(f"no replica answered within {self._timeout_s} s ({causes})")

    def select_next_replica(self) -> None:
        self.close()
        self.replica_index = (self.replica_index + 1) % len(self.config.addresses)

    def avoid_replica(self, replica_id: int) -> None:
        addresses = self.config.addresses
        if len(addresses) > 1 and self.config.replica_names[addresses[self.replica_index]] == f"replica-{replica_id}":
            self.select_next_replica()

    def abandon_connection(self) -> None:
        """Closes only this process's descriptor. ``close`` would wait for a read that another thread had started."""
        connection, self._connection = self._connection, None
        if connection is not None and connection.sock is not None and connection.sock.fileno() >= 0:
            os.close(connection.sock.detach())

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _send_attempt(self, url: str, body: dict[str, str] | None, timeout_s: float) -> Response:
        is_reused = self._connection is not None
        connection = self._open_connection(timeout_s)
        if body is None:
            connection.request("GET", url, headers=self.config.headers)
        else:
            connection.request(
                "POST", url, json.dumps(body), {**self.config.headers, "Content-Type": "application/json"}
            )
        response = connection.getresponse()
        contents = response.read()
        if response.status == HTTPStatus.OK:
            return Response(response.headers, contents)
        error = json.loads(contents)
        # The credential of an open connection may have been rotated since.
        may_be_rotated = response.status == HTTPStatus.UNAUTHORIZED and is_reused
        if HTTPStatus.BAD_REQUEST <= response.status < HTTPStatus.INTERNAL_SERVER_ERROR and not may_be_rotated:
            raise RequestError(error["error"], error["message"])
        raise UnavailableError(error["message"])

    def _reload_config(self) -> None:
        try:
            self.config = load_config(self._config_file, self._selection)
            self._config_warning = ""
        except ConfigError as error:
            if str(error) != self._config_warning:
                self._config_warning = str(error)
                logging.getLogger("ruthven").warning("%s; the previous configuration stays in effect", error)

    def _open_connection(self, timeout_s: float) -> HTTPConnection:
        """Reloads the configuration for each new connection, so that it follows new addresses and credentials."""
        if self._connection is not None and self._connection.sock is not None:
            self._connection.sock.settimeout(timeout_s)
            return self._connection
        self._reload_config()
        self.replica_index %= len(self.config.addresses)
        address = self.config.addresses[self.replica_index]
        self._connection = connection = HTTPConnection(address)
        connection.sock = connect_socket((connection.host, connection.port), timeout_s)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.config.tls_context is not None:
            connection.sock = self.config.tls_context.wrap_socket(connection.sock, server_hostname=connection.host)
            _verify_common_name(connection.sock.getpeercert(), self.config.replica_names[address])
            if (
                sha256(connection.sock.getpeercert(binary_form=True) or b"").hexdigest()
                in self.config.revoked_fingerprints
            ):
                raise UnavailableError("the server's certificate is revoked")
        return connection


def _verify_common_name(certificate: Any, expected: str) -> None:
    """A firm's authority also certifies the other services of a replica's host."""
    if not any(("commonName", expected) in attributes for attributes in certificate["subject"]):
        raise UnavailableError(f"the server's certificate does not have CN={expected}")
