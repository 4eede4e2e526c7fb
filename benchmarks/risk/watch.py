"""Times `risk watch` against a cluster that `ruthven bench --config` is loading, and checks it against `risk var`."""

import argparse
import csv
import datetime
import json
import random
import statistics
import subprocess
import time
from pathlib import Path

WATCH_ONLY_FIELDS = {"status", "start_time", "previous_position", "change"}


def run_ruthven(*arguments: object, input_text: str | None = None) -> str:
    command = ["ruthven", *map(str, arguments), "--json"]
    return subprocess.run(command, input=input_text, stdout=subprocess.PIPE, text=True, check=True).stdout


def read_marks(directory: Path) -> dict[str, float]:
    run_ruthven("cut", "create", "--output", directory / "first.cut")
    run_ruthven("cut", "export", directory / "first.cut", "--format=csv", "--output", directory / "first.csv")
    with open(directory / "first.csv") as file:
        return {row["symbol"]: float(row["mark"]) for row in csv.DictReader(file)}


def load_marks_forever(marks: dict[str, float], interval_seconds: int) -> None:
    while True:
        time.sleep(-time.time() % interval_seconds)
        rows = "".join(f"{symbol},{mark * random.uniform(0.99, 1.01):.4f}\n" for symbol, mark in marks.items())
        version = f"--marks-version={time.time_ns()}"
        run_ruthven("load", "marks", "/dev/stdin", version, "--as-of=now", input_text="symbol,mark\n" + rows)


def write_prices(path: Path, marks: dict[str, float]) -> None:
    with open(path, "w") as file:
        writer = csv.writer(file)
        writer.writerow(["date", *marks])
        for age_days in range(251, 0, -1):
            date = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(age_days + 1)
            writer.writerow([date, *(f"{mark * random.uniform(0.97, 1.03):.4f}" for mark in marks.values())])


def parse_figures(text: str) -> object:
    return json.loads(text, object_hook=lambda fields: {k: v for k, v in fields.items() if k not in WATCH_ONLY_FIELDS})


def measure_reports(directory: Path, interval_seconds: int, count: int, checked_count: int) -> dict[str, object]:
    prices = f"--prices={directory / 'prices.csv'}"
    options = [f"--interval={interval_seconds}s", f"--count={count}", f"--keep={checked_count}"]
    output = run_ruthven("risk", "watch", prices, "--output-directory", directory, *options)
    runs = [json.loads(line) for line in output.splitlines()]
    marks_versions = set()
    for run in runs[-checked_count:]:
        expected = run_ruthven("risk", "var", prices, "--cut", directory / f"cut-{run['position']}.cut")
        if parse_figures((directory / run["report_file"]).read_text()) != parse_figures(expected):
            raise SystemExit(f"{run['report_file']} differs from risk var")
        marks_versions.add(json.loads(expected)["marks_version"])
    elapsed_ms = [run["elapsed_ms"] for run in runs]
    return {
        "first_ms": elapsed_ms[:20],
        "median_ms": statistics.median(elapsed_ms),
        "p99_ms": sorted(elapsed_ms)[len(runs) * 99 // 100],
        "max_ms": max(elapsed_ms),
        "late_count": sum(run["status"] != "ok" for run in runs),
        "checked_marks_version_count": len(marks_versions),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["marks", "reports"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--interval", type=int, default=1, help="in seconds")
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--check", type=int, default=20, help="how many of the last reports to compare")
    options = parser.parse_args()
    if options.role == "marks":
        load_marks_forever(read_marks(options.directory), options.interval)
    if not (options.directory / "prices.csv").exists():
        marks = read_marks(options.directory)
        write_prices(options.directory / "prices.csv", marks)
    print(json.dumps(measure_reports(options.directory, options.interval, options.count, options.check)))


if __name__ == "__main__":
    main()
