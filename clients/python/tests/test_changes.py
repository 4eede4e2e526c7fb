"""The change stream and the live book against three replica processes."""

import signal
from collections.abc import Iterator
from decimal import Decimal

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import ChangeBatch, Client, DivergenceError, LiveBook, PositionRow, RequestError
from ruthven.changes import parse_changes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as started:
        started.load_csv("accounts", "account_id,name", ["1,one", "2,two", "3,three"])
        started.load_csv("instruments", "instrument_id,symbol,multiplier", ["1,A,1", "2,B,100"])
        started.load_fills(["a,1,1,10,1.5", "b,2,2,-3,0.000000001"])
        yield started


def test_stream_equals_the_command_line(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        until = client.read_positions(1).position
        batches = list(client.stream_changes(0, until=until, account_id="two"))
        (change,) = pa.concat_tables(batch.table for batch in batches).to_pylist()
        assert batches[-1].position == until
        assert (change["quantity_change"], change["cash_change"], change["removed"]) == (-3, Decimal("3E-7"), False)
        line = cluster.run_command("changes", "--after", 0, "--until", until, "--account", "two")
        assert line["position"] == change["position"]
        assert line["changes"] == [
            {"account_id": 2, "instrument_id": 2, "quantity_change": "-3", "cash_change": "0.0000003"}
        ]
        assert next(client.stream_changes(until)).table.num_rows == 0
        with pytest.raises(RequestError):
            next(client.stream_changes(until + 1000))


def test_book_removes_rows_and_detects_a_wrong_change(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    removal = parse_changes(
        b'{"position":1,"time":"2027-01-08T10:00:00Z","changes":[{"account_id":1,"instrument_id":1,'
        b'"quantity_change":"-10","cash_change":"15","removed":true}]}\n'
    )
    with Client(cluster.config_file) as client:
        book = LiveBook(client, client.create_cut())
        monkeypatch.setattr(client, "stream_changes", lambda after, until: [ChangeBatch(until, removal)])
        with pytest.raises(DivergenceError):
            book.verify(client.create_cut())
        assert book.read_positions(1).rows == []


def test_book_refuses_a_cut_with_another_checksum_than_the_log(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        cut = client.create_cut()
        cut.checksum = "0" * 64
        with pytest.raises(DivergenceError, match="another history"):
            LiveBook(client, cut)


def test_book_equals_a_cut_after_failover(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        first_cut = client.create_cut()
        book = LiveBook(client, first_cut)
        cluster.load_fills(f"c{index},3,{index % 2 + 1},1,2" for index in range(60_000))
        assert book.advance() >= first_cut.position + 60_000
        cluster.send_signal(cluster.wait_for_leader(), signal.SIGKILL)
        cluster.load_fills(["d,3,1,-30000,3"])
        book.verify(client.create_cut())
        book.reload(first_cut)
        assert book.read_positions(3).rows == [
            PositionRow(3, 1, Decimal(0), Decimal(30_000)),
            PositionRow(3, 2, Decimal(30_000), Decimal(-6_000_000)),
        ]


def test_stream_keeps_the_instrument_that_its_symbol_had(cluster: LocalCluster) -> None:
    header = "instrument_id,symbol,multiplier"
    cluster.load_csv("instruments", header, ["11,FRONT,1", "12,BACK,1"])
    with Client(cluster.config_file) as client:
        stream = client.stream_changes(client.read_positions(3).position, account_id="three", instrument_id="FRONT")
        next(stream)
        cluster.load_csv("instruments", header, ["11,OLD,1", "12,FRONT,1"])
        cluster.load_fills(["front,3,11,1,1", "back,3,12,1,1"])
        changes = next(batch.table for batch in stream if batch.table.num_rows > 0)
        assert changes["instrument_id"].to_pylist() == [11]
