"""The probe port of a replica and of a shard server, as the Kubernetes manifests use it."""

import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from pathlib import Path

from local_cluster import LAUNCHER, LocalCluster


def reserve_port(stack: ExitStack) -> int:
    """A socket that does not listen keeps the kernel from assigning its port, but lets the server bind it."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return int(reservation.getsockname()[1])


@contextmanager
def start_server(cluster: LocalCluster, server_id: int, probe_port: int) -> Iterator[None]:
    options = [f"--config={cluster.config_file}", f"--id={server_id}", f"--probe-address=127.0.0.1:{probe_port}"]
    with subprocess.Popen(
        [LAUNCHER, "server", *options, f"--data-directory={cluster.directory}/{server_id}"]
    ) as process:
        try:
            yield
        finally:
            process.kill()


def get_status(port: int, path: str) -> int | None:
    connection = HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        assert response.read() == b""
        return response.status
    except ConnectionRefusedError:
        return None
    finally:
        connection.close()


def wait_until_ok(port: int, path: str) -> None:
    deadline = time.monotonic() + 180
    while (status := get_status(port, path)) != 200:
        assert time.monotonic() < deadline, f"{path} on port {port} has status {status}"
        time.sleep(0.05)


def test_servers_are_healthy_at_once_and_ready_after_the_bootstrap(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path)
    with ExitStack() as stack:
        voter, *shards = (f"127.0.0.1:{reserve_port(stack)}" for _ in range(4))
        shard_addresses = ",".join(f"{address}@zone-{index}" for index, address in enumerate(shards))
        cluster.run_command(
            "init", "--directory", tmp_path, "--tls", "--addresses", voter, "--shard-addresses", shard_addresses
        )
        # The HTTP port that init derives from the voter's is not reserved.
        settings = [line for line in cluster.config_file.read_text().splitlines() if "http_address" not in line]
        cluster.config_file.write_text("\n".join([*settings, "server.warm_up_rounds=0", "server.pretouch_mb=0"]))
        probe_ports = [reserve_port(stack) for _ in range(4)]
        for server_id, port in enumerate(probe_ports, start=1):
            stack.enter_context(start_server(cluster, server_id, port))
        for port in probe_ports:
            wait_until_ok(port, "/health")
            assert [get_status(port, path) for path in ("/metrics", "/v1/status", "/")] == [404] * 3
            assert get_status(port, "/ready") == 503
        cluster.run_command("bootstrap")
        for port in probe_ports:
            wait_until_ok(port, "/ready")
