"""Cut format 2, and the same calls on a sharded cluster as on an unsharded one."""

import signal
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import Account, Client, CorruptCutError, Cut, LiveBook, RequestError

_VECTOR_FILE = Path(__file__).parents[3] / "protocol/src/test/resources/io/ruthven/protocol/cut/format-2.hex"
_VECTOR = bytes.fromhex("".join(line for line in _VECTOR_FILE.read_text().splitlines() if not line.startswith("#")))
_ROWS = [(account, instrument) for account in range(1, 401) for instrument in range(1, 2 + account % 50)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("sharded"), "--replicas=1", "--shards=3", "--slices=8") as started:
        started.load_csv("accounts", "account_id,name,desk", (f"{n},Société {n},desk{n % 2}" for n in range(1, 402)))
        started.load_csv("instruments", "instrument_id,symbol,multiplier", (f"{n},S{n},1" for n in range(1, 51)))
        started.load_fills(
            f"f{account}-{instrument},{account},{instrument},{account},2" for account, instrument in _ROWS
        )
        yield started


def test_vector_with_attributes_decodes() -> None:
    cut = Cut(_VECTOR)
    assert cut.checksum == "412c5ddd1f9d713c518a4c5ce832290b4733eb809daecae8f51c6f78e433b30d"
    assert (cut.format_version, cut.position, cut.slices, cut.marks_version) == (2, 99, range(2), "m")
    assert cut.accounts == [Account(1, "b", "d"), Account(7, "a", "")]
    assert [instrument.symbol for instrument in cut.instruments] == ["X", "Y"]
    assert (cut.account_attributes, cut.instrument_attributes) == ({"region": {1: "EU"}}, {"sector": {300: "IT"}})
    assert cut.to_table().select(["region", "sector"]).to_pydict() == {
        "region": ["EU", "", ""],
        "sector": ["IT", "IT", ""],
    }
    rows = cut.to_table().select(["account_id", "instrument_id", "quantity"]).to_pylist()
    assert [tuple(row.values()) for row in rows] == [(1, 300, 1), (7, 300, 100), (7, 305, -1)]


def test_every_altered_or_truncated_vector_is_refused() -> None:
    for offset in range(len(_VECTOR)):
        for data in (_VECTOR[:offset], _VECTOR[:offset] + bytes([_VECTOR[offset] ^ 1]) + _VECTOR[offset + 1 :]):
            with pytest.raises(CorruptCutError):
                Cut(data)


def test_slices_add_up_to_the_whole_cut(cluster: LocalCluster, tmp_path: Path) -> None:
    with Client(cluster.config_file) as client:
        whole = client.create_cut(request_id="run")
        halves = [client.create_cut(request_id="run", slices=slices) for slices in (range(3), range(3, 8))]
        table = whole.to_table()
        assert list(zip(table["account_id"].to_pylist(), table["instrument_id"].to_pylist(), strict=True)) == _ROWS
        assert {half.checksum for half in halves} == {whole.checksum}
        assert pa.concat_tables(half.to_table() for half in halves).sort_by("account_id").equals(table)
        LiveBook(client, whole).verify(client.create_cut())

        cluster.run_command("cut", "get", whole.position, "--output", tmp_path / "java.cut")
        whole.write_file(tmp_path / "python.cut")
        assert (tmp_path / "python.cut").read_bytes() == (tmp_path / "java.cut").read_bytes()

        halves[0].write_file(tmp_path / "half.cut")
        assert Cut.from_file(tmp_path / "half.cut", allow_slices=True).slices == range(3)
        with pytest.raises(ValueError, match="holds only slices 0-2 of 8"):
            Cut.from_file(tmp_path / "half.cut")
        with pytest.raises(ValueError, match="holds the slices of range"):
            LiveBook(client, halves[0]).reload(whole)
        with pytest.raises(RequestError, match="slices 7-8 do not exist"):
            client.get_cut(whole.position, slices=range(7, 9))


def test_reads_continue_without_a_shard_server(cluster: LocalCluster) -> None:
    with Client(cluster.config_file) as client:
        for is_killed in (False, True):
            if is_killed:
                cluster.send_signal(2, signal.SIGKILL)
            assert client.read_positions("SOCIÉTÉ 7", "S2").rows == [(7, 2, Decimal(7), Decimal(-14))]
            assert client.read_positions(401).rows == []
            assert [row[:2] for row in client.read_positions(desk="DESK1").rows] == [r for r in _ROWS if r[0] % 2]
            assert [row[:2] for row in client.read_positions(None, 49).rows] == [r for r in _ROWS if r[1] == 49]
        for account_id, instrument_id, desk in ((402, None, None), (1, 51, None), (None, 51, None), (None, None, "x")):
            with pytest.raises(RequestError) as failure:
                client.read_positions(account_id, instrument_id, desk=desk)
            assert failure.value.code == "not_found"
        with pytest.raises(RequestError, match="no account has the desk"):
            client.read_positions(desk="x" * 3000)
        with pytest.raises(RequestError, match="is not defined"):
            client.read_positions("x" * 3600)
