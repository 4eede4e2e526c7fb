"""Name lookups, forks and dropped connections, for the Python client and the command line."""

import multiprocessing
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from threading import Event, Thread
from typing import Any

import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import Client, UnavailableError
from ruthven._transport import Transport


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """One TLS replica in which every name lookup blocks, because its hosts file has become a pipe without a writer."""
    hosts_file = tmp_path_factory.mktemp("resolver") / "hosts"
    hosts_file.write_text(f"127.0.0.1 localhost {socket.gethostname()}\n")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUTHVEN_JAVA_OPTIONS", f"-Djdk.net.hosts.file={hosts_file}", prepend=" ")
        with start_cluster(tmp_path_factory.mktemp("cluster"), "--tls", "--replicas=1") as started:
            patch.undo()
            hosts_file.unlink()
            os.mkfifo(hosts_file)
            started.load_csv("accounts", "account_id,name", ["1,one"])
            yield started


def test_replica_makes_no_reverse_lookup(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        assert client.read_positions(1).rows == []
    assert cluster.run_command("positions", "--account", 1)["rows"] == []


def test_slow_lookup_ends_at_the_timeout(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    released = Event()
    lookups = []

    def block_lookup(*arguments: object, **options: object) -> None:
        lookups.append(arguments)
        released.wait(60)
        raise socket.gaierror

    monkeypatch.setattr(socket, "getaddrinfo", block_lookup)
    with Client(cluster.config_file, timeout=1.5) as client, pytest.raises(UnavailableError, match="lookup of"):
        client.read_positions(1)
    released.set()
    assert len(lookups) == 1


def test_tries_every_address_and_caches_none(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    resolve_numeric = socket.getaddrinfo
    answers = iter([["127.0.0.2"], ["127.0.0.2", "127.0.0.1"]])

    def resolve_name(host: str, *arguments: Any, **options: Any) -> list[Any]:
        hosts = next(answers, ["127.0.0.2", "127.0.0.1"]) if options else [host]
        return [entry for numeric in hosts for entry in resolve_numeric(numeric, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    with Client(cluster.config_file) as client, socket.socket() as refusing:
        refusing.bind(("127.0.0.2", int(client._session.address.rpartition(":")[2])))
        assert client.read_positions(1).rows == []
    assert next(answers, None) is None


def test_replaces_a_silently_dropped_connection(cluster: LocalCluster) -> None:
    dropped, silent_peer = socket.socketpair()
    with Client(cluster.config_file) as client, silent_peer:
        position = client.create_cut().position
        connection = client._bulk._connection
        assert connection is not None
        connection.sock.close()
        connection.sock = dropped
        assert client.get_cut(position).position == position
        assert silent_peer.recv(3) == b"GET"


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_stream_names_a_fork(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        stream = client.stream_changes(0)
        position = next(stream).position

        def resume_stream() -> None:
            with pytest.raises(RuntimeError, match="fork"):
                next(stream)
            assert next(client.stream_changes(position)).position >= position

        child = multiprocessing.get_context("fork").Process(target=resume_stream, daemon=True)
        child.start()
        child.join(60)
        assert child.exitcode == 0
        assert next(stream).position >= position


def test_interrupted_lookup_disables_no_replica(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def raise_interrupt(thread: Thread) -> None:
        raise KeyboardInterrupt

    with Client(cluster.config_file) as client:
        monkeypatch.setattr(Thread, "start", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            client.read_positions(1)
        monkeypatch.undo()
        assert client.read_positions(1).rows == []


def test_works_after_the_main_thread_has_returned(cluster: LocalCluster) -> None:
    cluster.load_csv("accounts", "account_id,name", ["2,two"])
    cluster.load_csv("instruments", "instrument_id,symbol,multiplier", ["1,A,1"])
    cluster.load_fills(f"f{number},2,1,1,1" for number in range(100_000))
    script = """
import sys, threading, ruthven

def run_job():
    threading.main_thread().join()
    with ruthven.Client(sys.argv[1]) as client:
        cut = client.create_cut()
        batches = client.stream_changes(0, until=cut.position)
        print(cut.to_table().num_rows, sum(batch.table.num_rows for batch in batches))

threading.Thread(target=run_job).start()
"""
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    output = subprocess.check_output([sys.executable, "-c", script, cluster.config_file], env=environment, text=True)
    assert output == "1 100000\n"


def test_refuses_a_revoked_replica(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--tls", "--replicas=1") as cluster:
        cluster.run_command("credential", "revoke", "replica-1")
        with Client(cluster.config_file, timeout=5) as client, pytest.raises(UnavailableError, match="revoked"):
            client.create_cut()


def test_attempt_that_the_deadline_ends_hides_no_earlier_cause(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    errors = [ConnectionRefusedError("first cause")]

    def fail_attempt(_self: Transport, _url: str, _body: object, timeout_s: float) -> None:
        if errors:
            raise errors.pop()
        time.sleep(timeout_s)
        raise TimeoutError

    monkeypatch.setattr(Transport, "_send_attempt", fail_attempt)
    with Client(cluster.config_file, timeout=0.9) as client, pytest.raises(UnavailableError, match="first cause"):
        client.create_cut()
