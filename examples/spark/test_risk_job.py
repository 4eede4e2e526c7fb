"""Runs a local Spark against a sharded cluster. `ruthven` must be on PATH."""

import datetime
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import check_numpy
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from pyspark.sql import SparkSession, functions

import risk_job

ROW_COUNT = 20_000


@dataclass
class LoadedCluster:
    config: Path
    book: check_numpy.Book
    risk_options: list[str]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LoadedCluster]:
    directory = tmp_path_factory.mktemp("cluster")
    config = directory / "servers/cluster.properties"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUTHVEN_JAVA_OPTIONS", "-Xms64m -Xmx512m -XX:TieredStopAtLevel=1")
        patch.setenv("RUTHVEN_CONFIG", str(config))
        topology = ["--replicas=1", "--shards=3", "--slices=8", "--set=threading=blocking"]
        try:
            check_numpy.run_ruthven("local", "start", "--directory", config.parent, *topology)
            book = check_numpy.generate_book(ROW_COUNT)
            yield LoadedCluster(config, book, check_numpy.load_book(book, directory))
        finally:
            subprocess.run(["ruthven", "local", "stop", "--directory", config.parent], check=False)


@pytest.fixture(scope="module")
def spark(cluster: LoadedCluster) -> Iterator[SparkSession]:
    """Starts after the cluster, so that the executors inherit its environment."""
    os.environ.update(PYSPARK_PYTHON=sys.executable, SPARK_LOCAL_IP="127.0.0.1")
    builder = SparkSession.builder.master("local[3]").config("spark.ui.enabled", "false")
    session = builder.config("spark.driver.extraJavaOptions", "-XX:TieredStopAtLevel=1").getOrCreate()
    session.sparkContext.addPyFile(risk_job.__file__)
    yield session
    session.stop()


def test_job_equals_numpy(cluster: LoadedCluster, spark: SparkSession, tmp_path: Path) -> None:
    report = risk_job.compute_risk(spark, cluster.config, tmp_path, 3, cluster.risk_options)

    assert (report["status"], report["row_count"]) == ("ok", ROW_COUNT)
    assert json.loads((tmp_path / "report.json").read_text()) == report
    account_files = list((tmp_path / "accounts").iterdir())
    assert len(account_files) == 3
    check_numpy.compare_report(check_numpy.compute_figures(cluster.book), account_files, report)


def test_spark_reads_a_published_cut(cluster: LoadedCluster, spark: SparkSession, tmp_path: Path) -> None:
    position = check_numpy.run_ruthven("cut", "publish", "--to", tmp_path)["position"]

    table = spark.read.parquet(str(tmp_path / f"position={position}"))
    sums = table.agg(functions.count("*"), *map(functions.sum, ["quantity", "cash", "market_value"])).collect()[0]
    book = cluster.book
    value_cents = book.quantities * (book.mark_cents * book.multipliers)[book.instruments]
    expected_amounts = [Decimal(int(cents.sum())) / 100 for cents in (book.cash_cents, value_cents)]
    assert list(sums) == [ROW_COUNT, int(book.quantities.sum()), *expected_amounts]


def test_prices_may_have_one_row_per_symbol(cluster: LoadedCluster, tmp_path: Path) -> None:
    prices_option, model_option = cluster.risk_options
    wide = pyarrow.parquet.read_table(prices_option.removeprefix("--prices="))
    symbols = wide.column_names[1:]
    times = [datetime.datetime.combine(date, datetime.time(16)) for date in wide["date"].to_pylist()]
    closes = np.concatenate([wide[symbol] for symbol in symbols])
    long = pa.table({"Ticker": np.repeat(symbols, len(times)), "Date": times * len(symbols), "Adj Close": closes})
    pyarrow.parquet.write_table(long, tmp_path / "long.parquet", compression="zstd", row_group_size=5000)
    check_numpy.run_ruthven("cut", "create", "--output", tmp_path / "book.cut")

    files = [f"--prices={tmp_path}/long.parquet", f"--cut={tmp_path}/book.cut", f"--accounts-output={tmp_path}/all.csv"]
    report = check_numpy.run_ruthven("risk", "var", model_option, *files)
    check_numpy.compare_report(check_numpy.compute_figures(cluster.book), [tmp_path / "all.csv"], report)
