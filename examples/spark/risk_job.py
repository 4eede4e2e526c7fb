"""Computes the risk of one cut on Spark, with one task per range of slices.

Usage: spark-submit risk_job.py --config FILE --output-directory DIR [--tasks N] -- OPTIONS_OF_RISK_VAR

The driver and every executor need `ruthven` on PATH, and must see the configuration, the market data and the output
directory under the same absolute paths. The job writes report.json, and accounts/slices-A-B.csv for each task.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from pyspark.sql import SparkSession


def run_ruthven(*arguments: object) -> dict[str, Any]:
    """Returns the command's result, which for a report may have the status `incomplete`."""
    process = subprocess.run(["ruthven", *map(str, arguments), "--json"], capture_output=True, text=True, check=False)
    result: dict[str, Any] = json.loads(process.stdout or "{}")
    if process.returncode != 0 and result.get("status") != "incomplete":
        raise RuntimeError(f"ruthven {arguments[0]} {arguments[1]} exited with {process.returncode}: {process.stderr}")
    return result


def divide_slices(slice_count: int, task_count: int) -> list[str]:
    task_count = min(task_count, slice_count)
    return [
        f"{task * slice_count // task_count}-{(task + 1) * slice_count // task_count - 1}" for task in range(task_count)
    ]


def compute_slices(
    config: Path, position: int, slices: str, accounts_directory: Path, risk_options: list[str]
) -> bytes:
    """Runs in a task, and returns its vectors. A repeated task replaces its file of accounts with the same bytes."""
    with tempfile.TemporaryDirectory() as directory:
        cut_file, vectors_file = Path(directory, "slices.cut"), Path(directory, "slices.risk")
        run_ruthven("cut", "get", position, "--config", config, "--slices", slices, "--output", cut_file)
        outputs = ["--vectors-output", vectors_file, "--accounts-output", accounts_directory / f"slices-{slices}.csv"]
        run_ruthven("risk", "var", "--config", config, "--cut", cut_file, *outputs, *risk_options)
        return vectors_file.read_bytes()


def compute_risk(
    spark: SparkSession, config: Path, output_directory: Path, task_count: int, risk_options: list[str]
) -> dict[str, Any]:
    """Takes a cut, and returns the combined report."""
    accounts_directory = output_directory / "accounts"
    # A file of an earlier run would be read as part of this one.
    accounts_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as directory:
        # The driver downloads one slice, to learn the position and the slice count.
        cut = run_ruthven("cut", "create", "--config", config, "--slices", 0, "--output", Path(directory, "first.cut"))
        ranges = divide_slices(cut["slice_count"], task_count)
        tasks = spark.sparkContext.parallelize(ranges, len(ranges))
        all_vectors = tasks.map(
            lambda slices: compute_slices(config, cut["position"], slices, accounts_directory, risk_options)
        ).collect()
        for slices, vectors in zip(ranges, all_vectors, strict=True):
            Path(directory, f"{slices}.risk").write_bytes(vectors)
        return run_ruthven("risk", "combine", directory, "--output", output_directory / "report.json")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's configuration, with a credential")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--tasks", type=int, default=2, help="one per machine is fastest, since each loads the prices")
    parser.add_argument("risk_options", nargs="+", help="options of `ruthven risk var`, such as --prices FILE")
    options = parser.parse_args()
    if options.tasks < 1:
        parser.error(f"--tasks is {options.tasks}; expected at least 1")
    spark = SparkSession.builder.appName("ruthven-risk").getOrCreate()
    report = compute_risk(
        spark, options.config.resolve(), options.output_directory.resolve(), options.tasks, options.risk_options
    )
    print(json.dumps({name: report[name] for name in ("status", "position", "row_count", "firm")}))
    raise SystemExit(report["status"] == "incomplete")


if __name__ == "__main__":
    main()
