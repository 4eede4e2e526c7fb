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
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from ruthven._config import ReplicaSelection, load_config
from ruthven._sockets import connect_socket
from ruthven._voters import VoterDirectory
from ruthven.errors import ConfigError, CorruptCutError, RequestError, UnavailableError

_FIRST_ATTEMPT_TIMEOUT_S = 1.0
_TIMEOUT_S_PER_BYTE = 1e-6
_ROUND_DELAY_S = 0.05
_LEADER_RETRY_INTERVAL_S = 60.0
# A replica with a foreign disk or an outdated registry gives these alone, so they count only from a majority.
_REPLICA_REFUSAL_CODES = frozenset({"wrong_cluster", "unauthenticated"})
_Result = TypeVar("_Result")


class Response(NamedTuple):
    headers: HTTPMessage
    body: bytes


class Body(NamedTuple):
    media_type: str
    contents: bytes


class Transport:
    """Sends idempotent requests to one replica and moves to the next when that fails or redirects.

    It ignores the target of a redirect, so the credential reaches only the configured addresses and, if it
    selects the voters, those that an authenticated replica has announced.
    """

    def __init__(
        self, config_file: Path, selection: ReplicaSelection, timeout_s: float, voters: VoterDirectory | None = None
    ) -> None:
        self._voters = voters or VoterDirectory()
        self._config_file = config_file
        self._selection = selection
        self._timeout_s = timeout_s
        self._connection: HTTPConnection | None = None
        self._config_warning = ""
        self._retry_times_by_address: dict[str, float] = {}
        self.config = load_config(config_file, selection)
        self._names_by_address = self.config.replica_names
        self.address = next(iter(self._names_by_address))
        self._attempt_numbers = count(1)
        self.sent_attempt_count = 0
        """How many attempts of the last request may have reached a replica."""

    def send_request(
        self,
        url: str,
        body: Body | None,
        parse_response: Callable[[Response], _Result],
        *,
        numbers_attempts: bool = False,
    ) -> _Result:
        """Sends a POST if there is a ``body``, else a GET. A response that does not parse counts as a failure.

        With ``numbers_attempts``, each attempt has a higher parameter ``attempt`` than all earlier ones.
        """
        deadline = time.monotonic() + self._timeout_s
        attempt_timeout_s = _FIRST_ATTEMPT_TIMEOUT_S + (len(body.contents) * _TIMEOUT_S_PER_BYTE if body else 0)
        failures: dict[str, Exception] = {}
        refusing_addresses: set[str] = set()
        self.sent_attempt_count = 0
        while (remaining_s := deadline - time.monotonic()) > 0:
            attempt_url = f"{url}&attempt={next(self._attempt_numbers)}" if numbers_attempts else url
            try:
                return parse_response(self._send_attempt(attempt_url, body, min(attempt_timeout_s, remaining_s)))
            except (OSError, HTTPException, json.JSONDecodeError, UnavailableError, CorruptCutError) as error:
                address = self.address
                # An attempt that the deadline has shortened says nothing about the replica.
                if not (isinstance(error, TimeoutError) and remaining_s < attempt_timeout_s and address in failures):
                    failures[address] = error
                if isinstance(error, TimeoutError):
                    # Doubling lets a request that is slow on every replica finish.
                    attempt_timeout_s *= 2
            except RequestError as error:
                self.close()
                address = self.address
                failures[address] = error
                refusing_addresses.add(address)
                if error.code not in _REPLICA_REFUSAL_CODES or 2 * len(refusing_addresses) > len(
                    self._names_by_address
                ):
                    raise
            except BaseException:
                self.close()
                raise
            self.select_next_replica()
            if len(failures) >= len(self._names_by_address):
                time.sleep(_ROUND_DELAY_S)
        causes = "; ".join(f"{address}: {error}" for address, error in failures.items())
        raise UnavailableError(f"no replica answered within {self._timeout_s} s ({causes})")

    def select_next_replica(self) -> None:
        self.close()
        addresses = list(self._refresh_names())
        index = addresses.index(self.address) if self.address in addresses else -1
        self.address = addresses[(index + 1) % len(addresses)]

    def select_leader(self) -> None:
        """Saves the follower's work of forwarding. The interval limits the cost of a leader that is unreachable."""
        for address, name in self._refresh_names().items():
            is_other_leader = name == self._voters.leader_name and address != self.address
            if is_other_leader and time.monotonic() >= self._retry_times_by_address.get(address, 0):
                self.close()
                self.address = address
                self._retry_times_by_address[address] = time.monotonic() + _LEADER_RETRY_INTERVAL_S

    def avoid_replica(self, replica_id: int) -> None:
        names = self._refresh_names()
        if len(names) > 1 and names.get(self.address) == f"replica-{replica_id}":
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

    def _send_attempt(self, url: str, body: Body | None, timeout_s: float) -> Response:
        is_reused = self._connection is not None
        connection = self._open_connection(timeout_s)
        self.sent_attempt_count += 1
        if body is None:
            connection.request("GET", url, headers=self.config.headers)
        else:
            headers = {**self.config.headers, "Content-Type": body.media_type, "Ruthven-Max-Cut-Format": "2"}
            connection.request("POST", url, body.contents, headers)
        response = connection.getresponse()
        contents = response.read()
        if response.status == HTTPStatus.OK:
            if header := response.headers.get("Ruthven-Voters"):
                self._voters.update_voters(header, self._names_by_address.get(self.address, ""))
            return Response(response.headers, contents)
        error = json.loads(contents)
        # The credential of an open connection may have been rotated since.
        may_be_rotated = response.status == HTTPStatus.UNAUTHORIZED and is_reused
        if HTTPStatus.BAD_REQUEST <= response.status < HTTPStatus.INTERNAL_SERVER_ERROR and not may_be_rotated:
            raise RequestError(error["error"], error["message"])
        raise UnavailableError(error["message"])

    def _refresh_names(self) -> dict[str, str]:
        selects_voters = self._selection == ReplicaSelection()
        self._names_by_address = (
            self._voters.merge_replica_names(self.config) if selects_voters else self.config.replica_names
        )
        return self._names_by_address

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
        if self.address not in self._refresh_names():
            self.select_next_replica()
        self._connection = connection = HTTPConnection(self.address)
        connection.sock = connect_socket((connection.host, connection.port), timeout_s)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.config.tls_context is not None:
            connection.sock = self.config.tls_context.wrap_socket(connection.sock, server_hostname=connection.host)
            _verify_common_name(connection.sock.getpeercert(), self._names_by_address[self.address])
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
