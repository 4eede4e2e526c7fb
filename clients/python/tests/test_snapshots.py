"""Snapshots of live books, without shard servers and with them."""

from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import ChangeBatch, Client, LiveBook, RequestError, SnapshotReceipt, combine_receipts
from ruthven.changes import parse_changes
from ruthven.receipts import SliceSummary


@pytest.fixture(scope="module", params=[(), ("--shards=3", "--slices=4")], ids=["unsharded", "sharded"])
def cluster(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("snapshots"), "--replicas=1", *request.param) as started:
        started.load_csv("accounts", "account_id,name", (f"{n},a{n}" for n in range(1, 21)))
        started.load_csv("instruments", "instrument_id,symbol,multiplier", ["1,A,1", "2,B,0.25", "3,C,1000000"])
        started.load_fills(f"first{n},{n},1,10,1.5" for n in range(1, 21))
        yield started


def start_books(client: Client) -> list[LiveBook]:
    slice_count = client.create_cut().slice_count
    division = [range(1)] if slice_count == 1 else [range(1), range(1, slice_count)]
    books = [LiveBook(client, client.create_cut(slices=slices)) for slices in division]
    for book in books:
        book.create_snapshot()  # Replaces a cut of format 1.
    return books


def test_workers_cover_the_cut_without_a_download(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        books = start_books(client)
        # New rows, negative amounts, a row of zeros, and cash beyond 64 bits.
        cluster.load_fills(
            [
                *(f"b{n},{n},2,{n - 30},0.000000007" for n in range(1, 21)),
                *("z1,3,3,5,0", "z2,3,3,-5,0", "w1,4,3,900000,80000", "w2,5,3,-900000,80000"),
            ]
        )
        snapshots = [book.create_snapshot("run") for book in books]
        cluster.load_fills(["later,1,1,1,1"])
        for book in books:
            book.advance()

        assert not any(snapshot.is_downloaded for snapshot in snapshots)
        identity = combine_receipts(SnapshotReceipt.from_bytes(snapshot.receipt.to_bytes()) for snapshot in snapshots)
        assert identity.row_count == client.get_cut(identity.position).row_count == 43
        for book, snapshot in zip(books, snapshots, strict=True):
            cut = client.get_cut(identity.position, slices=snapshot.slices)
            assert snapshot.to_table().equals(LiveBook(client, cut).to_table())
            assert (snapshot.time, snapshot.accounts, snapshot.marks) == (cut.time, cut.accounts, cut.marks)
            late = book.create_snapshot("run")
            assert late.is_downloaded
            assert late.receipt == snapshot.receipt
            assert late.to_table().equals(snapshot.to_table())


@pytest.mark.parametrize(
    "fields",
    [
        '"instrument_id":1,"quantity_change":"1","cash_change":"0"',
        '"instrument_id":1,"quantity_change":"0","cash_change":"0.000000000000000000000001"',
        '"instrument_id":9,"quantity_change":"0","cash_change":"0"',
        '"instrument_id":1,"quantity_change":"0","cash_change":"0","removed":true',
    ],
    ids=["quantity", "cash", "row of zeros", "removal"],
)
def test_damaged_stream_never_reaches_a_snapshot(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, fields: str
) -> None:
    line = f'{{"position":1,"time":"2027-01-08T10:00:00Z","changes":[{{"account_id":1,{fields}}}]}}\n'
    with Client(cluster.config_file) as client:
        book = LiveBook(client, client.create_cut())
        expected = book.create_snapshot().to_table()
        with monkeypatch.context() as patch:
            damage = parse_changes(line.encode())
            patch.setattr(client, "stream_changes", lambda after, until: [ChangeBatch(until, damage)])
            with pytest.warns(RuntimeWarning, match="differs from the cluster"):
                snapshot = book.create_snapshot()
        assert snapshot.is_downloaded
        assert snapshot.to_table().equals(expected)
        assert not book.create_snapshot().is_downloaded


def test_new_accounts_and_marks_cause_one_download(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        book = LiveBook(client, client.create_cut())
        book.create_snapshot()
        cluster.load_csv("accounts", "account_id,name", ["21,new"])
        assert book.create_snapshot().accounts[-1].name == "new"
        cluster.load_csv("marks", "instrument_id,price", ["1,2.5"], "--marks-version=m", "--as-of=now")
        assert book.create_snapshot().marks == {1: Decimal("2.5")}
        assert not book.create_snapshot().is_downloaded
        with pytest.raises(RequestError, match="marks"):
            book.create_snapshot(marks_version="unknown")


def test_reducer_requires_one_snapshot_and_each_slice_once() -> None:
    summaries = tuple(SliceSummary(index, index + 10, index + 20) for index in range(4))
    reference_hash = b"".join(word.to_bytes(8, "little") for word in (1, 2, 3, 4))
    first = SnapshotReceipt(UUID(int=1 << 64 | 2), 99, 7, reference_hash, 4, range(1), summaries[:1])
    rest = first._replace(slices=range(1, 4), summaries=summaries[1:])

    # The Java client's test has the same checksum.
    assert combine_receipts([rest, first]) == (
        99,
        6,
        "0cd1093030aaab0c8a8a9e91a5ab396e0c1ddc0fbe886331e50414a48e438bfd",
    )
    for receipts, message in (
        ([], "no slice"),
        ([first], "slice 1 is missing"),
        ([rest], "slice 0 is missing"),
        ([first, rest, rest], "slice 1 occurs twice"),
        ([first, rest._replace(cluster_id=UUID(int=3))], "cluster_id"),
        ([first, rest._replace(position=100)], "position"),
        ([first, rest._replace(term=8)], "term"),
        ([first, rest._replace(reference_hash=bytes(32))], "reference_hash"),
    ):
        with pytest.raises(ValueError, match=message):
            combine_receipts(receipts)
    for length in (0, len(rest.to_bytes()) - 1, len(rest.to_bytes()) - 24):
        with pytest.raises(ValueError, match="receipt"):
            SnapshotReceipt.from_bytes(rest.to_bytes()[:length])


def test_book_follows_a_migration_to_shard_servers(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--replicas=1") as cluster, Client(cluster.config_file) as client:
        cluster.load_csv("accounts", "account_id,name", (f"{n},a{n}" for n in range(1, 21)))
        cluster.load_csv("instruments", "instrument_id,symbol,multiplier", ["1,A,1"])
        cluster.load_fills(f"first{n},{n},1,10,1.5" for n in range(1, 21))
        earlier = client.create_cut()
        book = LiveBook(client, earlier)
        cluster.run_command("local", "add-shards", "--directory", tmp_path, "--shards=3", "--slices=4")
        cluster.run_command("shard", "migrate", "start", "--timeout=2m")
        cluster.run_command("shard", "migrate", "finish", "--timeout=2m")
        cluster.load_fills(f"second{n},{n},1,1,2" for n in range(1, 21))

        first, second = book.create_snapshot(), book.create_snapshot()

        assert (first.is_downloaded, second.is_downloaded) == (True, False)
        assert first.slices == second.slices == range(4)
        assert first.to_table()["quantity"].to_pylist() == second.to_table()["quantity"].to_pylist() == [11] * 20
        book.verify(client.create_cut())
        assert client.read_positions(account_id=7).rows[0].quantity == 11
        assert client.get_cut(earlier.position, checksum=earlier.checksum).slice_count == 1
