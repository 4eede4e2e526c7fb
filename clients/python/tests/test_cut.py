"""Cuts from a real replica, compared with the Java exporter and with Python's integers."""

import csv
import hashlib
import os
import random
import struct
import subprocess
import sys
from collections.abc import Iterator
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import Account, Client, CorruptCutError, Cut, Instrument
from ruthven._columns import Instruments
from ruthven._int128 import DecimalColumn, FactorTable, Int128Array, Product

DECIMAL_COLUMNS = ("quantity", "cash", "mark", "profit", "multiplier")
INSTRUMENT_HEADER = "instrument_id,symbol,multiplier,price_scale,quantity_scale"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture(scope="module")
def cuts(cluster: LocalCluster) -> dict[str, Cut]:
    """An empty cut, one of several chunks, and one that also has values beyond 38 digits."""
    draw = random.Random(1).randint
    with Client(cluster.config_file) as client:
        empty = client.create_cut()
        cluster.load_csv("accounts", "account_id,name,desk", (f"{n**4},Société {n},rates" for n in range(1, 201)))
        cluster.load_csv(
            "instruments", INSTRUMENT_HEADER, (f"{n**4},S{n},{n}.5,{2 + n % 8},{n % 3}" for n in range(1, 201))
        )
        marks = (f"{n**4},{draw(-9, 900)}.{draw(0, 10**12)}" for n in range(3, 201))
        cluster.load_csv("marks", "instrument_id,mark", marks, "--marks-version", "close")
        fills = [
            f"f{n},{draw(2, 200) ** 4},{draw(1, 200) ** 4},"
            f"{draw(1, 10 ** draw(0, 12)) * (-1) ** n},{draw(-9, 900)}.{draw(0, 99)}"
            for n in range(30_000)
        ]
        cluster.load_fills([*fills, "open,1,1,5,10", "flat,1,1,-5,11"])
        ordinary = client.create_cut(cut_format=1)
        cluster.load_csv("instruments", INSTRUMENT_HEADER, ["2,LARGE,1,0,0"])
        cluster.load_fills([f"large,1,2,{2**63 - 1},{2**62 + 1}"])
        return {"empty": empty, "ordinary": ordinary, "extreme": client.create_cut()}


@pytest.mark.parametrize(("name", "precision"), [("empty", 37), ("ordinary", 37), ("extreme", 76)])
def test_table_equals_java_export(
    cluster: LocalCluster, cuts: dict[str, Cut], tmp_path: Path, name: str, precision: int
) -> None:
    cuts[name].write_file(tmp_path / "book.cut")
    cluster.run_command("cut", "export", tmp_path / "book.cut", "--format", "csv", "--output", tmp_path / "book.csv")
    exported = list(csv.DictReader((tmp_path / "book.csv").read_text("utf-8").splitlines()))

    table = Cut.from_file(tmp_path / "book.cut").to_table()
    table.validate(full=True)
    assert table.num_rows == cuts[name].row_count
    assert table["cash"].type.precision == precision
    for column in table.column_names:
        texts = [row[column] for row in exported]
        if column in DECIMAL_COLUMNS:
            assert table[column].to_pylist() == [Decimal(text) if text else None for text in texts]
        else:
            assert table[column].cast(pa.string()).to_pylist() == texts


def test_pandas_and_polars_keep_every_value(cuts: dict[str, Cut]) -> None:
    table = cuts["ordinary"].to_table()
    assert pl.DataFrame(table).to_dicts() == table.to_pylist()
    frame = table.to_pandas()
    assert frame.to_dict("records") == table.to_pylist()
    assert list(frame.sort_values("symbol")["symbol"]) == sorted(table["symbol"].to_pylist())


@pytest.mark.parametrize("name", ["empty", "ordinary"])
def test_parquet_export_has_fixed_types_and_equals_table(
    cluster: LocalCluster, cuts: dict[str, Cut], tmp_path: Path, name: str
) -> None:
    export_file = tmp_path / "book.parquet"
    cuts[name].write_file(tmp_path / "book.cut")
    cluster.run_command("cut", "export", tmp_path / "book.cut", "--format", "parquet", "--output", export_file)
    exported = pq.read_table(export_file)
    assert [exported[column].type.scale for column in DECIMAL_COLUMNS] == [9, 18, 18, 18, 9]
    assert exported.to_pylist() == pl.read_parquet(export_file).to_dicts() == cuts[name].to_table().to_pylist()


def test_files_are_private_unless_the_directory_is_shared(cuts: dict[str, Cut], tmp_path: Path) -> None:
    previous_umask = os.umask(0o022)
    try:
        cuts["empty"].write_file(tmp_path / "private" / "a.cut")
        tmp_path.chmod(0o2750)
        cuts["empty"].write_file(tmp_path / "shared.cut")
    finally:
        os.umask(previous_umask)
    modes = [(tmp_path / name).stat().st_mode & 0o777 for name in ("private", "private/a.cut", "shared.cut")]
    assert modes == [0o700, 0o600, 0o640]


def test_write_syncs_each_new_name(cuts: dict[str, Cut], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    synced_inodes: list[int] = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    target = tmp_path / "new" / "a.cut"
    cuts["empty"].write_file(target)
    assert synced_inodes == [path.stat().st_ino for path in (tmp_path, target, target.parent)]


def test_write_refuses_a_url(cuts: dict[str, Cut], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ValueError, match="is a URL"):
        cuts["empty"].write_file("gs://example-bucket/book.cut")
    assert not list(tmp_path.iterdir())


def test_write_replaces_only_a_regular_file(cuts: dict[str, Cut], tmp_path: Path) -> None:
    (tmp_path / "archived").write_text("previous")
    (tmp_path / "link").symlink_to("archived")
    os.mkfifo(tmp_path / "pipe")
    for name in ("link", "pipe"):
        with pytest.raises(FileExistsError, match="not a regular file"):
            cuts["empty"].write_file(tmp_path / name)
    assert (tmp_path / "link").read_text() == "previous"


def test_standard_types_allow_arrow_arithmetic(cuts: dict[str, Cut]) -> None:
    row = {"quantity": Decimal(100), "mark": Decimal("0.4375"), "cash": Decimal(-40), "profit": Decimal("3.75")}
    book = pa.Table.from_pylist([row], cuts["empty"].to_table().schema).to_pandas(types_mapper=pd.ArrowDtype)
    assert (book.quantity * book.mark)[0] == (book.profit - book.cash)[0] == Decimal("43.75")
    assert (book.quantity * 2)[0] == 200


@pytest.mark.parametrize("row_count", [16_384, 2**62])
def test_refuses_row_count_that_the_bytes_cannot_hold(row_count: int) -> None:
    varint = {16_384: b"\x80\x80\x01", 2**62: b"\x80" * 8 + b"\x40"}[row_count]
    parts = [bytes(46) + varint, struct.pack("<II", 6, 16_384)]
    manifest = b"RUTHVCUT" + struct.pack("<IIQQ", 1, len(parts), 0, row_count)
    manifest += b"".join(struct.pack("<I", len(part)) + hashlib.sha256(part).digest() for part in parts)
    with pytest.raises(CorruptCutError, match=r"cannot hold|entry counts"):
        Cut(manifest + hashlib.sha256(manifest).digest() + b"".join(parts))


def test_widening_keeps_earlier_and_later_rows() -> None:
    factors = [-7, 10**40, -(10**30), 5]
    ones = Int128Array.from_zigzag(np.array([2], np.uint64))
    column = DecimalColumn(len(factors), 18, 0)
    for index in range(len(factors)):
        column.store_sums(slice(index, index + 1), [Product(ones, FactorTable(factors), np.array([index]))])
    assert column.to_array().to_pylist() == factors


def test_first_table_does_not_import_pandas(cuts: dict[str, Cut], tmp_path: Path) -> None:
    cuts["ordinary"].write_file(tmp_path / "book.cut")
    script = "import ruthven, sys; ruthven.Cut.from_file(sys.argv[1]).to_table(); assert 'pandas' not in sys.modules"
    subprocess.run(
        [sys.executable, "-c", script, tmp_path / "book.cut"], cwd=Path(__file__).parents[1] / "src", check=True
    )


def test_decodes_long_symbols_and_refuses_truncated_entries() -> None:
    first = b"\x01\x80\x02" + "é".encode() * 128 + b"\x03EUR\x01\x32\x09\x02"
    second = b"\xff\xff\xff\xff\x07\x01X\x03USD\x00\xfe" + b"\xff" * 8 + b"\x01\x00\x00"
    data = first + second
    assert Instruments.from_entries(data, 2).to_list() == [
        Instrument(1, "é" * 128, "EUR", Decimal("2.5"), 9, 2),
        Instrument(2**31 - 1, "X", "USD", Decimal(2**63 - 1), 0, 0),
    ]
    for damaged in [*(data[:length] for length in range(len(data))), data + b"\0"]:
        with pytest.raises(CorruptCutError):
            Instruments.from_entries(damaged, 2)


def test_decodes_header_and_reference_data(cluster: LocalCluster, cuts: dict[str, Cut]) -> None:
    cut = cuts["ordinary"]
    assert cut.row_count > 16_384
    assert str(cut.cluster_id) == cluster.run_command("status")["cluster_id"]
    assert cut.marks_version == "close"
    assert cut.instruments[1] == Instrument(16, "S2", "USD", Decimal("2.5"), 4, 2)
    marked_rows = cut.to_table().drop_null().to_pydict()
    assert cut.marks == dict(zip(marked_rows["instrument_id"], marked_rows["mark"], strict=True))
    assert cut.accounts[1] == Account(16, "Société 2", "rates")
    assert [(str(source.trade_date), source.fill_count) for source in cut.sources] == [("2027-01-08", 30_002)]
    assert cuts["extreme"].sources[0].quantity_total - cut.sources[0].quantity_total == 2**63 - 1


def test_refuses_altered_truncated_and_extended_file(cuts: dict[str, Cut], tmp_path: Path) -> None:
    data = serialize_cut(cuts["ordinary"], tmp_path)
    for offset in [*range(500), *range(500, len(data), 1009), len(data) - 1]:
        for damaged in (data[:offset], data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]):
            with pytest.raises(CorruptCutError):
                Cut(damaged)
    with pytest.raises(CorruptCutError):
        Cut(data + b"\0")


def test_repeats_truncated_corrupt_and_misdirected_download(cuts: dict[str, Cut], tmp_path: Path) -> None:
    data, other = serialize_cut(cuts["ordinary"], tmp_path), serialize_cut(cuts["empty"], tmp_path)
    responses = [
        (len(data), data[:-1]),
        (len(data), data[:-1] + bytes([data[-1] ^ 1])),
        (len(other), other),
        (len(data), data),
    ]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            length, body = responses.pop(0)
            self.send_response(200)
            self.send_header("Content-Length", str(length))
            self.send_header("Ruthven-History-Token", f"{cuts['ordinary'].cluster_id}:1:1")
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        (tmp_path / "admin.token").write_text("token")
        (tmp_path / "config").write_text(
            f"replica.1.http_address=127.0.0.1:{server.server_port}\ncredentials_directory=."
        )
        with Client(tmp_path / "config") as client:
            assert client.get_cut(cuts["ordinary"].position).checksum == cuts["ordinary"].checksum
        server.shutdown()
    assert not responses


def test_sum_of_products_equals_python_integers() -> None:
    generator = random.Random(1)

    def draw_integer() -> int:
        return generator.getrandbits(generator.randint(0, 127)) * generator.choice((-1, 1))

    def create_product(value: int, factor: int) -> Product:
        high, low = divmod(2 * value if value >= 0 else -2 * value - 1, 2**64)
        values = Int128Array.from_zigzag(np.array([low], np.uint64), np.array([high], np.uint64) if high else None)
        return Product(values, FactorTable([factor]), np.zeros(1, np.int64))

    for _ in range(5000):
        pairs = [(draw_integer(), draw_integer() >> 8) for _ in range(2)]
        column = DecimalColumn(1, 18, 0)
        column.store_sums(slice(0, 1), [create_product(*pair) for pair in pairs])
        total = column.to_array()
        total.validate(full=True)
        assert total.to_pylist() == [sum(value * factor for value, factor in pairs)]


def serialize_cut(cut: Cut, directory: Path) -> bytes:
    cut.write_file(directory / "book.cut")
    return (directory / "book.cut").read_bytes()


@pytest.mark.parametrize("exponent", [76, 80])
def test_column_beyond_76_digits_is_exact_text(exponent: int) -> None:
    column = DecimalColumn(3, 37, 54)
    minus_one = Int128Array.from_zigzag(np.ones(3, np.uint64))
    column.store_sums(slice(0, 3), [Product(minus_one, FactorTable([-(10**exponent), 5, 0]), np.arange(3))])
    texts = column.to_array(np.array([True, True, False])).to_pylist()
    assert texts == ["1" + "0" * (exponent - 54) + "." + "0" * 54, "-0." + "0" * 53 + "5", None]
