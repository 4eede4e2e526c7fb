"""Times ``submit_fills`` against a running cluster without other data, and checks the positions that result.

Usage: submit_fills.py CONFIG_FILE [--rows N] [--runs N] [--names]
"""

import argparse
import json
import time
from datetime import date
from uuid import uuid4

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import ruthven

ACCOUNT_COUNT = 5000
INSTRUMENT_COUNT = 12_000


def load_reference_data(client: ruthven.Client) -> None:
    accounts, instruments = range(1, ACCOUNT_COUNT + 1), range(1, INSTRUMENT_COUNT + 1)
    client.load_accounts({"account_id": accounts, "name": [f"A{n}" for n in accounts]}).raise_for_failure()
    client.load_instruments(
        {"instrument_id": instruments, "symbol": [f"S{n}" for n in instruments], "multiplier": [1] * INSTRUMENT_COUNT}
    ).raise_for_failure()


def create_fills(row_count: int) -> pa.Table:
    """Has UUIDs, execution times, prices as floats, and a few accounts and instruments with most of the fills."""
    random = np.random.default_rng()
    times = np.datetime64("2027-01-08T14:30", "us") + np.arange(row_count)
    return pa.table(
        {
            "trade_date": pa.repeat(date(2027, 1, 8), row_count),
            "source": random.integers(1, 31, row_count),
            "fill_id": [str(uuid4()) for _ in range(row_count)],
            "account_id": random.zipf(1.2, row_count) % ACCOUNT_COUNT + 1,
            "instrument_id": random.zipf(1.2, row_count) % INSTRUMENT_COUNT + 1,
            "quantity": random.integers(1, 1000, row_count) * random.choice([-1, 1], row_count),
            "price": random.integers(100, 50_000, row_count) / 100,
            "execution_time": pa.array(times, pa.timestamp("us", "UTC")),
        }
    )


def replace_ids_by_names(fills: pa.Table) -> pa.Table:
    for column, name, prefix in (("account_id", "account_name", "A"), ("instrument_id", "symbol", "S")):
        names = pc.binary_join_element_wise(prefix, fills[column].cast(pa.string()), "")
        fills = fills.drop_columns(column).append_column(name, names)
    return fills


def sum_quantities(client: ruthven.Client) -> int:
    return int(pc.sum(client.create_cut().to_table()["quantity"]).as_py() or 0)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("config_file")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--names", action="store_true")
    options = parser.parse_args()
    fills = create_fills(options.rows)
    rates, cpu_us = [], []
    with ruthven.Client(options.config_file) as client:
        load_reference_data(client)
        expected_sum = sum_quantities(client) + options.runs * pc.sum(fills["quantity"]).as_py()
        fills = replace_ids_by_names(fills) if options.names else fills
        for run_index in range(options.runs):
            renewed = fills.set_column(0, "trade_date", pa.repeat(date(2027, 1, 8 + run_index), options.rows))
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            client.submit_fills(renewed).raise_for_failure()
            rates.append(round(options.rows / (time.perf_counter() - start_s)))
            cpu_us.append(round((time.process_time() - start_cpu_s) / options.rows * 1e6, 2))
        assert sum_quantities(client) == expected_sum
    print(json.dumps({"fills_per_second": rates, "python_cpu_us_per_fill": cpu_us}))


if __name__ == "__main__":
    main()
