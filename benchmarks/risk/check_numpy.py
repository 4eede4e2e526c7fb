"""Loads a generated book into the empty, sharded cluster of RUTHVEN_CONFIG, and compares its risk with NumPy's.

It needs numpy, scipy and pyarrow, and `ruthven` on PATH. NumPy uses the generated arrays, and nothing that Ruthven has read.
"""

import argparse
import csv
import datetime
import json
import subprocess
import tempfile
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import scipy.sparse

SCENARIO_COUNT = 250
DESK_COUNT = 20
ACCOUNTS_PER_BLOCK = 100_000
# Marks and cash are in cents, and rates in hundredths.
AMOUNT_SCALE = 4
EUR_RATE_HUNDREDTHS = 108
# Of the largest magnitude in a scenario vector.
RELATIVE_TOLERANCE = 1e-9
AMOUNT_NAMES = ("profit", "gross_exposure", "net_exposure")
Array = np.ndarray[Any, Any]


@dataclass
class Book:
    """An ID is an index plus one. The last column of `prices` is the rate from EUR to USD."""

    account_count: int
    accounts: Array
    instruments: Array
    quantities: Array
    cash_cents: Array
    mark_cents: Array
    multipliers: Array
    is_eur: Array
    prices: Array

    def get_series(self) -> Array:
        return np.arange(len(self.mark_cents)) % (self.prices.shape[1] - 1)


@dataclass
class Figures:
    """By scope: the integers of AMOUNT_NAMES, value at risk and expected shortfall, and the tolerance of those."""

    amounts: Array
    losses: Array
    tolerances: Array


def run_ruthven(*arguments: object) -> Any:
    start_s = time.monotonic()
    output = subprocess.run(["ruthven", *map(str, arguments), "--json"], stdout=subprocess.PIPE, check=True).stdout
    print(f"{time.monotonic() - start_s:6.1f} s: {arguments[0]} {arguments[1]}", flush=True)
    return json.loads(output)


def generate_book(row_count: int) -> Book:
    """Has 10 rows per account and per instrument on average, both skewed, and 40 instruments per price series."""
    random = np.random.default_rng(1)
    account_count = instrument_count = row_count // 10
    weights = random.lognormal(0, 1.5, account_count)
    accounts = random.choice(account_count, row_count * 3 // 2, p=weights / weights.sum())
    instruments = ((instrument_count + 1) ** np.sqrt(random.random(len(accounts)))).astype(np.int64) - 1
    keys = np.sort(random.choice(np.unique(accounts * instrument_count + instruments), row_count, replace=False))
    returns = random.normal(0, 0.01, (SCENARIO_COUNT + 1, 1)) + random.normal(
        0, 0.015, (SCENARIO_COUNT + 1, max(1, instrument_count // 40) + 1)
    )
    return Book(
        account_count,
        *np.divmod(keys, instrument_count),
        quantities=random.integers(-500, 1000, row_count),
        cash_cents=random.integers(1, 10**7, row_count) * random.choice([-1, 1], row_count),
        mark_cents=random.integers(100, 50_000, instrument_count),
        multipliers=random.choice([1, 10], instrument_count),
        is_eur=random.random(instrument_count) < 0.2,
        prices=100 * np.cumprod(1 + returns, axis=0),
    )


def write_csv(path: Path, **columns: Any) -> Path:
    pyarrow.csv.write_csv(pa.table(columns), path)
    return path


def format_names(prefix: str, numbers: Array) -> Array:
    return np.char.add(prefix, numbers.astype(str))


def format_cents(cents: Array) -> Any:
    return pa.array(cents / 100).cast(pa.decimal128(18, 2))


def load_book(book: Book, directory: Path) -> list[str]:
    """Returns the options of `risk var` for the market data, which it writes to `directory`."""
    today = datetime.datetime.now(datetime.UTC).date()
    instrument_ids, account_ids = np.arange(len(book.mark_cents)) + 1, np.arange(book.account_count) + 1
    file = directory / "input.csv"
    currencies = np.where(book.is_eur, "EUR", "USD")
    symbols = format_names("S", instrument_ids)
    write_csv(file, instrument_id=instrument_ids, symbol=symbols, multiplier=book.multipliers, currency=currencies)
    run_ruthven("load", "instruments", file)
    desks = format_names("D", (account_ids - 1) % DESK_COUNT)
    run_ruthven(
        "load", "accounts", write_csv(file, account_id=account_ids, name=format_names("A", account_ids), desk=desks)
    )
    rates = write_csv(
        directory / "rates.csv", from_currency=["EUR"], to_currency=["USD"], rate=[EUR_RATE_HUNDREDTHS / 100]
    )
    write_csv(file, instrument_id=instrument_ids, mark=format_cents(book.mark_cents))
    run_ruthven("load", "marks", file, "--exchange-rates", rates, "--marks-version=close", "--as-of=now")
    cash = format_cents(book.cash_cents)
    write_csv(
        file, account_id=book.accounts + 1, instrument_id=book.instruments + 1, quantity=book.quantities, cash=cash
    )
    run_ruthven("load", "positions", file, f"--trade-date={today}")
    file.unlink()

    dates = [today - datetime.timedelta(len(book.prices) - row) for row in range(len(book.prices))]
    names = [*format_names("P", np.arange(book.prices.shape[1] - 1)), "EURUSD"]
    prices = directory / "prices.parquet"
    pyarrow.parquet.write_table(pa.table([dates, *book.prices.T.copy()], names=["date", *names]), prices)
    model = write_csv(directory / "model.csv", symbol=symbols, proxy=format_names("P", book.get_series()))
    return [f"--prices={prices}", f"--model={model}"]


def describe_vectors(vectors: Array) -> tuple[Array, Array]:
    """At 99% and 97.5% of 250 scenarios, the tails have 2.5 and 6.25 losses."""
    worst = -np.sort(vectors, axis=1)[:, :7]
    losses = np.column_stack([worst[:, 2], (worst[:, :6].sum(axis=1) + 0.25 * worst[:, 6]) / 6.25])
    return losses, RELATIVE_TOLERANCE * np.abs(vectors).max(axis=1)


def compute_figures(book: Book) -> tuple[Figures, Figures]:
    """Returns the figures of the accounts, and those of the desks followed by the firm."""
    is_eur = book.is_eur[book.instruments]
    rates = np.where(is_eur, EUR_RATE_HUNDREDTHS, 100)
    values = book.quantities * (book.mark_cents * book.multipliers)[book.instruments] * rates
    profits = values + book.cash_cents * rates
    amounts = np.zeros((book.account_count, len(AMOUNT_NAMES)), dtype=np.int64)
    for column, row_amounts in enumerate([profits, np.abs(values), values]):
        np.add.at(amounts[:, column], book.accounts, row_amounts)

    # A position worth V with cash C gains V r (1 + f) + (V + C) f, for a price return r and a rate return f.
    returns = (book.prices[1:] / book.prices[:-1] - 1).T
    price_returns, rate_returns = returns[:-1], returns[-1]
    changes = np.vstack([price_returns, price_returns * (1 + rate_returns)])
    columns = book.get_series()[book.instruments] + is_eur * len(price_returns)
    weights = scipy.sparse.csr_array(
        (values / 10**AMOUNT_SCALE, (book.accounts, columns)), shape=(book.account_count, len(changes))
    )
    eur_values = np.bincount(book.accounts, is_eur * profits / 10**AMOUNT_SCALE, book.account_count)
    blocks = []
    desk_vectors = np.zeros((DESK_COUNT, SCENARIO_COUNT))
    for start in range(0, book.account_count, ACCOUNTS_PER_BLOCK):
        block = slice(start, min(start + ACCOUNTS_PER_BLOCK, book.account_count))
        vectors = weights[block] @ changes + np.outer(eur_values[block], rate_returns)
        blocks.append(describe_vectors(vectors))
        for desk in range(DESK_COUNT):
            desk_vectors[desk] += vectors[(desk - start) % DESK_COUNT :: DESK_COUNT].sum(axis=0)
    desk_amounts = [amounts[desk::DESK_COUNT].astype(object).sum(axis=0) for desk in range(DESK_COUNT)]
    return (
        Figures(amounts, *map(np.concatenate, zip(*blocks))),
        Figures(
            np.array([*desk_amounts, sum(desk_amounts)]),
            *describe_vectors(np.vstack([desk_vectors, desk_vectors.sum(axis=0)])),
        ),
    )


def compare_figures(subject: str, expected: Figures, actual: Iterable[tuple[int, Mapping[str, Any]]]) -> None:
    """`actual` must have each index of `expected` once."""
    counts = np.zeros(len(expected.amounts), dtype=np.int64)
    losses = np.zeros_like(expected.losses)
    for index, fields in actual:
        counts[index] += 1
        losses[index] = float(fields["var"]), float(fields["es"])
        if [Decimal(fields[name]).scaleb(AMOUNT_SCALE) for name in AMOUNT_NAMES] != expected.amounts[index].tolist():
            raise AssertionError(f"{subject} {index} has {fields}; expected {expected.amounts[index]}")
    errors = np.abs(losses - expected.losses).max(axis=1)
    for index in np.flatnonzero((counts != 1) | ~(errors <= expected.tolerances)):
        raise AssertionError(
            f"{subject} {index}, {counts[index]} times: {losses[index]}; expected {expected.losses[index]}"
        )
    relative_error = RELATIVE_TOLERANCE * (errors / np.maximum(expected.tolerances, 1e-300)).max()
    print(
        f"{len(counts):,} {subject}s agree: amounts exactly, losses within {relative_error:.1e} of the largest profit"
    )


def read_accounts(files: Iterable[Path]) -> Iterable[tuple[int, Mapping[str, Any]]]:
    for path in files:
        with path.open() as file:
            yield from ((int(fields["account_id"]) - 1, fields) for fields in csv.DictReader(file))


def compare_report(expected: tuple[Figures, Figures], account_files: Iterable[Path], report: Mapping[str, Any]) -> None:
    compare_figures("account", expected[0], read_accounts(account_files))
    desks = [(int(desk["desk"].removeprefix("D")), desk) for desk in report["desks"]]
    compare_figures("total", expected[1], [*desks, (DESK_COUNT, report["firm"])])


def run_workers(risk_options: list[str], worker_count: int, slice_count: int, directory: Path) -> Any:
    """Returns the combined report. The workers run one after another, and write their files to `directory`."""
    for worker in range(worker_count):
        slices = f"{worker * slice_count // worker_count}-{(worker + 1) * slice_count // worker_count - 1}"
        outputs = [f"--vectors-output={directory}/{slices}.risk", f"--accounts-output={directory}/{slices}.csv"]
        run_ruthven("risk", "var", f"--slices={slices}", *outputs, *risk_options)
    return run_ruthven("risk", "combine", directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=20_000_000)
    book = generate_book(parser.parse_args().rows)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        risk_options = [*load_book(book, directory), f"--cut={directory / 'book.cut'}"]
        slice_count = run_ruthven("cut", "create", "--output", directory / "book.cut")["slice_count"]
        report = run_workers(risk_options, 3, slice_count, directory / "three")
        compare_report(compute_figures(book), (directory / "three").glob("*.csv"), report)
        if run_workers(risk_options, 2, slice_count, directory / "two") != report:
            raise AssertionError("the reports of two and three workers differ")
        print("the reports of two and three workers are identical")


if __name__ == "__main__":
    main()
