"""Times Ruthven's exports against DuckDB's COPY, and reads them back with DuckDB and pyarrow."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import duckdb
from pyarrow import compute, csv, parquet

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
ROOT = BENCHMARK_DIRECTORY.parents[1]
COLUMNS = ["account_id", "instrument_id", "quantity", "cash", "mark", "profit"]
WARMUP_COUNT = 2
RUN_COUNT = 5


def measure_ms(function, *arguments):
    start = time.perf_counter()
    function(*arguments)
    return (time.perf_counter() - start) * 1000


def measure_warm_export(java, file_format):
    print(file_format, file=java.stdin, flush=True)
    return float(java.stdout.readline())


def compare_format(java, directory, file_format):
    command = [ROOT / "bin/ruthven", "cut", "export", directory / "sample.cut", "--format", file_format]
    command += ["--output", directory / f"command.{file_format}"]
    duckdb_command = ["duckdb", "-readonly", directory / "positions.db"]
    duckdb_command += [f"COPY positions TO '{directory}/duckdb-command.{file_format}'"]
    timings = {"warm": [], "duckdb": [], "command": [], "duckdb-command": []}
    sync_timings = []
    for _ in range(WARMUP_COUNT + RUN_COUNT):
        for file in directory.glob(f"*.{file_format}"):
            file.unlink()
        timings["warm"].append(measure_warm_export(java, file_format))
        timings["duckdb"].append(measure_ms(duckdb.execute, f"COPY positions TO '{directory}/duckdb.{file_format}'"))
        timings["command"].append(measure_ms(subprocess.check_output, command))
        timings["duckdb-command"].append(measure_ms(subprocess.check_output, duckdb_command))
        with open(directory / f"duckdb-command.{file_format}") as file:
            sync_timings.append(measure_ms(os.fsync, file))
    for name, runs in timings.items():
        megabytes = (directory / f"{name}.{file_format}").stat().st_size / 1e6
        print(f"{file_format} {name}: {format_runs(runs)}, {megabytes:.0f} MB")
    print(f"{file_format} fsync that duckdb-command omits: {format_runs(sync_timings)}")


def format_runs(runs):
    return f"{sorted(round(run) for run in runs[WARMUP_COUNT:])} ms"


def check_sums(directory):
    parquet_table = parquet.read_table(directory / "command.parquet")
    options = csv.ConvertOptions(column_types=parquet_table.schema)
    csv_table = csv.read_csv(directory / "command.csv", convert_options=options)
    sums = {tuple(compute.sum(table[name]).as_py() for name in COLUMNS) for table in (parquet_table, csv_table)}
    types = dict(row[:2] for row in duckdb.sql("DESCRIBE positions").fetchall())
    for source in (f"'{directory}/command.parquet'", f"read_csv('{directory}/command.csv', types={types})"):
        sums.add(duckdb.sql(f"SELECT {', '.join(f'sum({name})' for name in COLUMNS)} FROM {source}").fetchone())
    if len(sums) != 1:
        raise SystemExit(f"the sums differ: {sums}")
    print(f"DuckDB {duckdb.__version__} and pyarrow read {parquet_table.num_rows} rows with equal sums")


def main():
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        command = [BENCHMARK_DIRECTORY / "run", BENCHMARK_DIRECTORY / "ExportBenchmark.java", directory]
        env = {**os.environ, "JVM_PROFILE": "batch"}
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env) as java:
            measure_warm_export(java, "parquet")
            statement = f"CREATE TABLE positions AS FROM '{directory}/warm.parquet'"
            duckdb.execute(statement)
            subprocess.check_call(["duckdb", directory / "positions.db", statement])
            for file_format in ("csv", "parquet"):
                compare_format(java, directory, file_format)
        check_sums(directory)


if __name__ == "__main__":
    main()
