"""Failover and security against three replica processes with mutual TLS."""

import multiprocessing
import signal
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from uuid import uuid4

import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import Client, ConfigError, PositionRow, RequestError, UnavailableError


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), "--tls") as started:
        started.load_csv("accounts", "account_id,name", ["1,one", "2,two", "3,three"])
        started.load_csv("instruments", "instrument_id,symbol,multiplier", ["1,A,1"])
        yield started


def test_distinguishes_unknown_account_from_flat_one(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        assert client.read_positions("three", "A").rows == []
        for account in (99, "nobody"):
            with pytest.raises(RequestError, match="is not defined"):
                client.read_positions(account)


@pytest.mark.parametrize(("fault", "account_id"), [(signal.SIGKILL, 1), (signal.SIGSTOP, 2)])
def test_continues_after_leader_fault(cluster: LocalCluster, fault: int, account_id: int) -> None:
    cluster.load_fills([f"f{account_id},{account_id},1,10,1.5"])
    with Client(cluster.config_file) as client:
        before = client.create_cut(request_id=f"before-{account_id}")
        leader_id = cluster.wait_for_leader()
        cluster.send_signal(leader_id, fault)
        try:
            read = client.read_positions(account_id)
            assert read.position >= before.position
            assert read.rows == [PositionRow(account_id, 1, Decimal(10), Decimal(-15))]
            assert client.create_cut(request_id=f"before-{account_id}").checksum == before.checksum
            assert client.create_cut().position > read.position
        finally:
            if fault == signal.SIGSTOP:
                cluster.send_signal(leader_id, signal.SIGCONT)
            cluster.run_command("local", "start", "--directory", cluster.directory)


def test_fails_without_majority(cluster: LocalCluster) -> None:
    for replica_id in (2, 3):
        cluster.send_signal(replica_id, signal.SIGSTOP)
    try:
        with Client(cluster.config_file, timeout=2) as client, pytest.raises(UnavailableError, match="within 2 s"):
            client.create_cut()
    finally:
        for replica_id in (2, 3):
            cluster.send_signal(replica_id, signal.SIGCONT)


def test_follows_rotation_and_reports_revocation(cluster: LocalCluster) -> None:
    with Client(cluster.run_command("credential", "issue", "risk", "--role", "reader")["config"]) as client:
        assert client.read_positions(3).rows == []
        cluster.run_command("credential", "rotate", "risk")
        cluster.run_command("credential", "revoke", "risk", "--keep-newest")
        assert client.read_positions(3).rows == []
        cluster.run_command("credential", "revoke", "risk")
        with pytest.raises(RequestError, match="unauthenticated"):
            client.read_positions(3)


def test_refuses_certificate_of_another_replica(cluster: LocalCluster) -> None:
    settings = dict(line.split("=") for line in cluster.config_file.read_text().splitlines())
    misdirected = cluster.directory / "misdirected.properties"
    misdirected.write_text(f"tls=true\nreplica.1.http_address={settings['replica.2.http_address']}")
    with Client(misdirected, timeout=2) as client, pytest.raises(UnavailableError):
        client.read_positions(3)
    misdirected.write_text(misdirected.read_text().replace("replica.1", "replica.2"))
    with Client(misdirected) as client:
        assert client.read_positions(3).rows == []


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_processes_read_their_own_accounts(cluster: LocalCluster) -> None:
    account_ids = range(11, 15)
    cluster.load_csv("accounts", "account_id,name", [f"{number},fork{number}" for number in account_ids])
    cluster.load_fills(f"fork{number},{number},1,{number},1" for number in account_ids)
    with Client(cluster.config_file) as client:

        def read_repeatedly(account_id: int) -> None:
            for _ in range(20):
                assert [row.quantity for row in client.read_positions(account_id).rows] == [account_id]

        read_repeatedly(11)
        context = multiprocessing.get_context("fork")
        children = [context.Process(target=read_repeatedly, args=(number,)) for number in account_ids]
        for child in children:
            child.start()
        read_repeatedly(11)
        for child in children:
            child.join()
        assert [child.exitcode for child in children] == [0] * len(children)


def test_download_identifies_and_checks_the_history(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as creator, Client(cluster.config_file) as reader:
        cut = reader.get_cut(creator.create_cut().position)
        cluster_id, position, term = str(reader.history_token).split(":")
    assert int(position) >= cut.position
    with Client(cluster.config_file, history_token=reader.history_token) as client:
        assert client.get_cut(cut.position).checksum == cut.checksum
    errors_by_token = {
        f"{cluster_id}:{position}:{int(term) + 1}": "history_conflict",
        f"{uuid4()}:{position}:{term}": "wrong_cluster",
    }
    for token, error in errors_by_token.items():
        with Client(cluster.config_file, history_token=token) as client, pytest.raises(RequestError, match=error):
            client.get_cut(cut.position)
        with Client(cluster.config_file, history_token=token) as client, pytest.raises(RequestError, match=error):
            next(client.stream_changes(cut.position))


def test_history_token_does_not_override_the_configured_cluster(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as creator:
        cut = creator.create_cut()
    config_file = cluster.directory / "pinned.properties"
    config_file.write_text(f"{cluster.config_file.read_text()}cluster_id={str(cut.cluster_id).upper()}\n")
    with Client(config_file, history_token=creator.history_token) as client:
        assert client.is_cut_retained(cut)
    config_file.write_text(f"{cluster.config_file.read_text()}cluster_id={uuid4()}\n")
    with Client(config_file, history_token=creator.history_token) as client, pytest.raises(RequestError) as error:
        client.is_cut_retained(cut)
    assert error.value.code == "wrong_cluster"


def test_takes_past_cuts(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        cut = client.create_cut()
        assert client.create_cut(at_position=cut.position).checksum == cut.checksum
        assert client.create_cut(at_position=cut.position - 1).position == cut.position - 1
        assert client.create_cut(at_time=cut.time).time == cut.time
        with pytest.raises(RequestError, match="offset"):
            client.create_cut(at_time=cut.time.replace(tzinfo=None))


def test_reports_unknown_cut_and_wrong_cluster(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client, pytest.raises(RequestError, match="cut_not_found"):
        client.get_cut(1)
    pinned = cluster.directory / "pinned.properties"
    pinned.write_text(f"{cluster.config_file.read_text()}\ncluster_id={uuid4()}")
    with Client(pinned) as client, pytest.raises(RequestError, match="wrong_cluster"):
        client.read_positions(1)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("tsl=true", "line 1: unknown setting tsl"),
        ("0123abcd", "line 1 is not of the form name=value"),
        ("replica.1.http_address=a.invalid:1\ntls=false", "setting tls is 'false'"),
        ("replica.1.http_address=localhost:1\nlearner.2.http_address=a.invalid:1\ntls=false", "setting tls is 'false'"),
        ("replica.1.http_address=localhost:1\nlearner.2.address=a.invalid:1", "ca.crt"),
        ("replica.1.http_address=localhost:1", "admin.token"),
    ],
)
def test_names_invalid_configuration(tmp_path: Path, text: str, expected: str) -> None:
    (tmp_path / "credentials").mkdir()
    (tmp_path / "config").write_text(text)
    with pytest.raises(ConfigError, match=expected):
        Client(tmp_path / "config")


def test_keeps_the_last_valid_configuration(cluster: LocalCluster, caplog: pytest.LogCaptureFixture) -> None:
    edited = cluster.directory / "edited.properties"
    edited.write_text(cluster.config_file.read_text())
    with Client(edited) as client:
        edited.write_text("tsl=true")
        assert client.read_positions(3).rows == []
    assert "unknown setting tsl" in caplog.text
