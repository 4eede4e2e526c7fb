"""Connections whose name lookup has a timeout, which ``socket.getaddrinfo`` lacks."""

import os
import socket
from concurrent.futures import Future

from ruthven._tasks import start_task

_Address = tuple[str, int]
_latest_lookups: dict[_Address, Future[list[str]]] = {}


def connect_socket(address: _Address, timeout_s: float) -> socket.socket:
    """Tries each IP address of the host. The lookup and each attempt may take ``timeout_s``."""
    *earlier_hosts, last_host = _resolve_host(address, timeout_s)
    for host in earlier_hosts:
        try:
            return socket.create_connection((host, address[1]), timeout_s)
        except OSError:
            continue
    return socket.create_connection((last_host, address[1]), timeout_s)


def _resolve_host(address: _Address, timeout_s: float) -> list[str]:
    """A lookup cannot be interrupted, so all attempts on one address share the thread that is running it."""
    lookup = _latest_lookups.get(address)
    if lookup is None or lookup.done():
        lookup = _latest_lookups[address] = start_task(_list_hosts, address)
    try:
        return lookup.result(timeout_s)
    except TimeoutError:
        raise TimeoutError(f"the lookup of {address[0]} timed out") from None


def _list_hosts(address: _Address) -> list[str]:
    return [str(entry[4][0]) for entry in socket.getaddrinfo(*address, type=socket.SOCK_STREAM)]


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_latest_lookups.clear)
