"""Writes from data frames, against replica processes of both topologies."""

import multiprocessing
import re
import signal
from collections.abc import Iterator
from datetime import UTC, date, datetime
from decimal import Decimal
from http.client import HTTPConnection
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import polars as pl
import pyarrow as pa
import pytest
from local_cluster import LocalCluster, start_cluster

from ruthven import Account, Client, InputError, RejectedError, RequestError, UnavailableError
from ruthven._transport import Transport

_TRADE_DATE = date(2027, 1, 8)
_ACCOUNT_COUNT = 5000
_SEVERAL_REQUESTS = 40_000


@pytest.fixture(scope="module", params=[(), ("--shards=3", "--slices=8")], ids=["unsharded", "sharded"])
def cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("writes"), *request.param) as started:
        with Client(started.config_file) as client:
            ids = range(1, _ACCOUNT_COUNT + 1)
            client.load_accounts(
                {"account_id": ids, "name": [f"Société générale {n}" for n in ids]}
            ).raise_for_failure()
            instruments = {"instrument_id": [1, 2], "symbol": ["A", "B"], "multiplier": [1, 50]}
            client.load_instruments(instruments).raise_for_failure()
        yield started


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.config_file) as opened:
        yield opened


def create_fills(account: int, row_count: int = 3, **columns: Any) -> dict[str, Any]:
    """A column that is ``None`` is omitted."""
    fills = {
        "trade_date": [_TRADE_DATE] * row_count,
        "source": [1] * row_count,
        "fill_id": [f"{account}-{index}" for index in range(row_count)],
        "account_id": [account] * row_count,
        "instrument_id": [1] * row_count,
        "quantity": [10] * row_count,
        "price": [1.25] * row_count,
    }
    return {name: values for name, values in (fills | columns).items() if values is not None}


def read_rows(client: Client, account_id: int) -> list[tuple[object, ...]]:
    return [row[2:] for row in client.read_positions(account_id).rows]


def test_every_kind_of_frame_gives_the_same_fills(client: Client) -> None:
    fills = create_fills(1, price=[187.25, 0.1, 1e-7])
    client.submit_fills(fills).raise_for_failure()
    named = create_fills(1, price=["187.250", "0.1", "1E-7"], symbol=["a"] * 3, instrument_id=None)
    frames = [
        pa.table(fills),
        pa.concat_tables([pa.table(create_fills(99)), pa.table(fills)]).slice(3),
        pa.record_batch(fills | {"price": pa.array(map(Decimal, named["price"]), pa.decimal128(38, 9))}),
        pd.DataFrame(fills).astype({"trade_date": "datetime64[ns]", "account_id": float}).set_index("fill_id"),
        pd.DataFrame(named, index=[7, 8, 9]).astype({"symbol": "category"}),
        pl.DataFrame(named).cast({"symbol": pl.Categorical}),
        named | {"instrument_id": np.ones(3, np.uint8), "trade_date": ["2027-01-08"] * 3, "currency": ["USD"] * 3},
        fills | {"execution_time": [datetime(2027, 1, 8, 9, 30, tzinfo=UTC), None, None], "action": [None] * 3},
    ]
    for frame in frames:
        assert client.submit_fills(frame).counts["duplicate"] == 3
    assert read_rows(client, 1) == [(30, Decimal("-1873.500001"))]
    assert len(client.submit_fills(pa.table(fills).slice(0, 0))) == 0


def test_each_row_has_its_result(client: Client) -> None:
    fills = create_fills(
        2,
        7,
        fill_id=["a", "b", "c", "d", "a", "e", "f"],
        action=[None, "new", None, "cancel", None, None, None],
        original_fill_id=[None, None, None, "b", None, None, None],
        group_id=[None, "g", "g", None, None, None, None],
        instrument_id=None,
        symbol=["A", "A", "B", None, "A", "missing", "A"],
        side=["sell", "buy", "buy", None, "buy", "buy", "buy"],
        quantity=[10, 10, 10, None, 10, 10, 0.5],
    )
    results = client.submit_fills(fills)
    table = results.to_table().to_pydict()
    assert set(table["status"][:4]) <= {"applied", "duplicate"}
    assert table["status"][4:] == ["conflict", "rejected", "rejected"]
    assert table["reason"][4:] == ["contents_differ", "unknown_instrument", "excess_decimals"]
    first, second, third, fourth, *others = table["position"]
    assert first < second == third < fourth
    assert others == [first, None, None]
    assert read_rows(client, 2) == [(-10, Decimal("12.5")), (10, -625)]
    with pytest.raises(RejectedError, match=r"row 4 is conflict \(contents_differ\)"):
        results.raise_for_failure()


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"price": [1, 0.1 + 0.2, 1]}, "row 1: column price has the invalid value '0.30000000000000004'"),
        ({"quantity": [1, 1, 1e16]}, "row 2: column quantity has the invalid value '1e+16'"),
        ({"price": np.full(3, 1.5, np.float32)}, "row 0: column price has the invalid value 1.5"),
        ({"price": [1, 1, float("inf")]}, "row 2: column price has the invalid value 'inf'"),
        ({"price": pa.array([1, 1, float("nan")])}, "row 2: column price has the invalid value 'nan'"),
        ({"price": [1, float("nan"), 1]}, "row 1: column price is null or empty"),
        ({"price": None}, "row 0: the table has no column price"),
        ({"side": ["buy", None, "sell"]}, "row 1: column side is null or empty"),
        ({"fill_id": [1.0, 2.0, 3.0]}, "row 0: column fill_id has the invalid value '1'"),
        ({"account_id": [3, 3.5, 3]}, "row 1: column account_id has the invalid value '3.5'"),
        ({"quantity": [None, True, False]}, "row 1: column quantity has the invalid value True"),
        ({"quantity": [1, 2, "three"]}, "row 2: column quantity has the invalid value 'three'"),
        ({"quantity": [1, 2**70, 1]}, f"row 1: column quantity has the invalid value {2**70}"),
        ({"quantity": ["1", "1e30", "1"]}, "row 1: quantity 1E+30 exceeds 64 bits"),
        (
            {"execution_time": [datetime(2027, 1, 8, 9)] * 3},
            "column execution_time has the invalid value '2027-01-08 09",
        ),
        (
            {"trade_date": [datetime(2027, 1, 8, hour) for hour in (0, 0, 9)]},
            "row 2: column trade_date has the invalid",
        ),
        ({"venue": ["XNYS"] * 3}, "row 0: unknown column venue with the value 'XNYS'"),
        ({"qty": [1] * 3}, "the columns [quantity, qty] have the same meaning"),
        ({"symbol": ["A", "B", "A"]}, "row 1: column instrument_id has the invalid value '1': the row also names 'B'"),
        ({"currency": ["USD", "USD", "EUR"]}, "row 2: column currency has the invalid value 'EUR'"),
        ({"source": 1}, "column source is the single value 1"),
        ({"source": [1]}, "the columns differ in length"),
    ],
)
def test_invalid_value_is_named_and_nothing_applies(client: Client, columns: dict[str, Any], message: str) -> None:
    with pytest.raises(InputError, match=re.escape(message)):
        client.submit_fills(create_fills(3, **columns))
    assert read_rows(client, 3) == []


def test_invalid_row_of_a_later_request_prevents_all(client: Client) -> None:
    fills = create_fills(4, _SEVERAL_REQUESTS)
    fills["price"][-1] = None
    with pytest.raises(InputError, match=f"row {_SEVERAL_REQUESTS - 1}: column price is null"):
        client.submit_fills(fills)
    with pytest.raises(InputError, match="row 1024: group_id 'g' has more than 1024 fills"):
        client.submit_fills(create_fills(4, 1025, group_id=["g"] * 1025))
    assert read_rows(client, 4) == []


def test_long_table_has_results_for_groups_and_undefined_names(client: Client) -> None:
    row_count = 20_000
    symbols = ["A"] * (row_count - 1) + ["missing"]
    group_ids = [f"g{index // 3}" if index < 18_000 else None for index in range(row_count)]
    fills = create_fills(14, row_count, instrument_id=None, symbol=symbols, group_id=group_ids)
    results = client.submit_fills(fills).to_table()
    positions = results["position"].slice(0, 18_000).to_numpy().reshape(-1, 3)
    assert (positions == positions[:, :1]).all()
    assert (np.diff(positions[:, 0]) > 0).all()
    assert (len(results), results["reason"][-1].as_py()) == (row_count, "unknown_instrument")
    assert read_rows(client, 14)[0][0] == 10 * (row_count - 1)


def test_gateway_submits_many_names_and_only_its_source(cluster: LocalCluster) -> None:
    cluster.run_command("credential", "issue", "venue", "--role", "gateway", "--sources", "7")
    names = [f"SOCIÉTÉ GÉNÉRALE {n}" for n in range(1000, _ACCOUNT_COUNT + 1)]
    fills = create_fills(5, len(names), account_id=None, account_name=names, source=[8] + [7] * (len(names) - 1))
    with Client(cluster.directory / "credentials" / "venue.properties") as gateway:
        results = gateway.submit_fills(fills)
        assert results.counts["applied"] + results.counts["duplicate"] == len(names) - 1
        assert results.to_table()["reason"][0].as_py() == "forbidden"
        assert read_rows(gateway, _ACCOUNT_COUNT) == [(10, Decimal("-12.5"))]
        assert gateway.submit_fills(fills | {"price": [2] * len(names)}).counts["conflict"] == len(names) - 1
        with pytest.raises(RequestError, match="forbidden"):
            gateway.load_accounts({"account_id": [1], "name": ["other"]})


def test_update_of_reference_data_keeps_what_it_omits(client: Client) -> None:
    client.load_accounts({"account_id": [30_001], "name": [" x "], "desk": ["rates"]}).raise_for_failure()
    client.load_accounts({"account_id": [30_001], "name": ["y"], "desk": [None]}).raise_for_failure()
    future = {"instrument_id": [3], "symbol": ["C"], "multiplier": [0.5]}
    client.load_instruments(future | {"currency": ["eur"], "quantity_scale": [2]}).raise_for_failure()
    client.load_instruments(future | {"symbol": ["D"]}).raise_for_failure()
    client.load_attributes({"instrument_id": [3, 2], "sector": ["IT", None]}).raise_for_failure()
    with pytest.raises(InputError, match="row 1: multiplier -1 must be positive"):
        client.load_instruments({"instrument_id": [3, 4], "symbol": ["E", "F"], "multiplier": [0.5, -1]})
    cut = client.create_cut()
    assert cut.accounts[-1] == Account(30_001, "y", "rates")
    instrument = cut.instruments[-1]
    assert (instrument.symbol, instrument.currency, instrument.quantity_scale) == ("D", "EUR", 2)
    assert cut.instrument_attributes == {"sector": {3: "IT"}}


def test_marks_load_whole_or_not_at_all(client: Client) -> None:
    as_of = datetime(2020, 1, 8, 21, tzinfo=UTC)
    marks = pd.DataFrame({"symbol": ["A", "B"], "mark": [1.5, 0.1 + 0.2]})
    with pytest.raises(InputError, match=r"row 1: column mark has the invalid value '0\.30000000000000004'"):
        client.load_marks(marks, "close", as_of=as_of)
    with pytest.raises(InputError, match="row 1: column symbol has the invalid value 'Z'"):
        client.load_marks({"symbol": ["A", "Z"], "mark": [1, 2]}, "close", as_of=as_of)
    with pytest.raises(InputError, match="unknown column bid"):
        client.load_marks(marks.assign(bid=1), "close", as_of=as_of)
    with pytest.raises(InputError, match="as_of '2020-01-08T00:00:00' is invalid"):
        client.load_marks(marks.round(2), "close", as_of=datetime(2020, 1, 8))
    client.load_marks(marks.round(2), "close", as_of=as_of).raise_for_failure()
    assert client.load_marks(marks.round(0), "close", as_of=as_of).counts["conflict"] == 1
    rates = {"from_currency": ["EUR"], "to_currency": ["USD"], "rate": [1.1]}
    client.load_marks(None, "rates", as_of="now", base="close", exchange_rates=rates).raise_for_failure()
    cut = client.create_cut()
    assert (cut.marks_version, cut.marks) == ("rates", {1: Decimal("1.5"), 2: Decimal("0.3")})
    assert cut.exchange_rates == [("EUR", "USD", Decimal("1.1"))]


def test_retry_after_a_lost_response_keeps_the_rejection(
    cluster: LocalCluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The rejected first row must not apply after the others, which fill two submissions of one request."""
    row_count = 16_000
    fills = create_fills(6, row_count, account_id=[30_000] + [6] * (row_count - 1))
    send_attempt = Transport._send_attempt

    def lose_response(transport: Transport, url: str, body: Any, _timeout_s: float) -> None:
        send_attempt(transport, url, body, 60)
        monkeypatch.undo()
        with Client(cluster.config_file) as administrator:
            administrator.load_accounts({"account_id": [30_000], "name": ["late"]}).raise_for_failure()
        raise ConnectionResetError

    monkeypatch.setattr(Transport, "_send_attempt", lose_response)
    results = client.submit_fills(fills)
    assert results.to_table().slice(0, 1).select(["status", "reason"]).to_pylist() == [
        {"status": "rejected", "reason": "unknown_account"}
    ]
    assert results.counts["duplicate"] == row_count - 1
    assert read_rows(client, 30_000) == []


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_has_its_own_order(client: Client) -> None:
    client.submit_fills(create_fills(7)).raise_for_failure()
    child = multiprocessing.get_context("fork").Process(
        target=lambda: [client.submit_fills(create_fills(account)) for account in (8, 9)]
    )
    child.start()
    child.join()
    assert child.exitcode == 0
    client.submit_fills(create_fills(10)).raise_for_failure()


@pytest.mark.parametrize(("fault", "account_id"), [(signal.SIGSTOP, 11), (signal.SIGKILL, 12)])
def test_fills_apply_once_and_in_order_through_a_failover(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, fault: int, account_id: int
) -> None:
    # The client knows only the replica that fails.
    leader_id = cluster.wait_for_leader()
    config_file = cluster.write_config_of(leader_id)
    get_response = HTTPConnection.getresponse
    send_request = HTTPConnection.request

    def inject_fault(connection: HTTPConnection) -> Any:
        monkeypatch.undo()
        cluster.send_signal(leader_id, fault)
        return get_response(connection)

    def watch_request(connection: HTTPConnection, method: str, url: str, *arguments: Any) -> None:
        send_request(connection, method, url, *arguments)
        if "sequence=2" in url:
            monkeypatch.setattr(HTTPConnection, "getresponse", inject_fault)

    monkeypatch.setattr(HTTPConnection, "request", watch_request)
    with Client(config_file, timeout=120) as client:
        try:
            results = client.submit_fills(create_fills(account_id, _SEVERAL_REQUESTS))
            assert HTTPConnection.request is send_request, "the fault was not injected"
        finally:
            if fault == signal.SIGSTOP:
                cluster.send_signal(leader_id, signal.SIGCONT)
            cluster.run_command("local", "start", "--directory", cluster.directory)
        results.raise_for_failure()
        assert (np.diff(results.to_table()["position"].to_numpy()) > 0).all()
        assert read_rows(client, account_id) == [(10 * _SEVERAL_REQUESTS, Decimal("-12.5") * _SEVERAL_REQUESTS)]


def test_timeout_says_how_to_continue(cluster: LocalCluster) -> None:
    cluster.send_signal(1, signal.SIGSTOP)
    try:
        with (
            Client(cluster.config_file, replica_id=1, timeout=0.2) as client,
            pytest.raises(UnavailableError) as failure,
        ):
            client.submit_fills(create_fills(13))
    finally:
        cluster.send_signal(1, signal.SIGCONT)
    assert "Submit the same table again" in failure.value.__notes__[0]
    with Client(cluster.config_file) as client:
        client.submit_fills(create_fills(13)).raise_for_failure()
        assert read_rows(client, 13) == [(30, Decimal("-37.5"))]
