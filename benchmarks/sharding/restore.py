#!/usr/bin/env python3
"""Times a past cut, a backup, the restore after the loss of every disk, and an old cut, on a local cluster.

A quarter as many fills as rows precede the cuts, which is the longest replay that the checkpoints allow.
"""

import argparse
import filecmp
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from recovery import ROWS_PER_ACCOUNT, print_duration, run_ruthven, write_inputs

TIMEOUT = "--timeout=600s"
PAST_CUT_DISTANCE = 1000


def print_size(name: str, directory: Path) -> None:
    print(f"{name}_mb={sum(path.stat().st_size for path in directory.rglob('*') if path.is_file()) / 1e6:.0f}")


def load_book(inputs: Path, is_sharded: bool) -> None:
    run_ruthven("load", "instruments", inputs / "instruments.csv")
    run_ruthven("load", "accounts", inputs / "accounts.csv")
    run_ruthven("load", "positions", inputs / "positions.csv", "--trade-date", "2026-03-02")
    if is_sharded:
        run_ruthven("shard", "checkpoint", TIMEOUT)
    run_ruthven("load", "fills", inputs / "fills.csv")


def measure_restore(inputs: Path, directory: Path, shard_count: int, base_port: int) -> None:
    cluster = directory / "cluster"
    backup = directory / "backup"
    os.environ["RUTHVEN_CONFIG"] = str(cluster / "cluster.properties")
    topology = ("--shards", shard_count) if shard_count else ()
    run_ruthven("local", "start", "--directory", cluster, "--base-port", base_port, *topology)
    try:
        load_book(inputs, shard_count > 0)
        cut = run_ruthven("cut", "create", "--output", directory / "original.cut", TIMEOUT)
        print(f"rows={cut['row_count']}")
        past = ("--at-position", cut["position"] - PAST_CUT_DISTANCE, "--output", directory / "past.cut")
        print_duration("past_cut", lambda: run_ruthven("cut", "create", *past, TIMEOUT))
        print_duration("backup", lambda: run_ruthven("backup", "--output-directory", backup))
        print_size("backup", backup)

        run_ruthven("local", "stop", "--directory", cluster)
        for server_id in range(1, 4 + shard_count):
            shutil.rmtree(cluster / f"replica-{server_id}")

        def restore_servers() -> None:
            first = run_ruthven("restore", backup, *select_server(cluster, 1))
            with ThreadPoolExecutor(2 + shard_count) as pool:
                command = ("restore", backup, "--cluster-id", first["cluster_id"])
                list(pool.map(lambda k: run_ruthven(*command, *select_server(cluster, k)), range(2, 4 + shard_count)))

        print_duration("restore", restore_servers)
        print_duration("start", lambda: run_ruthven("local", "start", "--directory", cluster))
        old = ("cut", "get", cut["position"], "--output", directory / "old.cut", TIMEOUT)
        print_duration("old_cut", lambda: run_ruthven(*old))
        if not filecmp.cmp(directory / "original.cut", directory / "old.cut", shallow=False):
            raise RuntimeError(f"cut {cut['position']} has other bytes after the restore")
        print_duration("new_cut", lambda: run_ruthven("cut", "create", "--output", directory / "new.cut", TIMEOUT))
    finally:
        run_ruthven("local", "stop", "--directory", cluster)


def select_server(cluster: Path, server_id: int) -> tuple[object, ...]:
    data_directory = cluster / f"replica-{server_id}"
    return ("--config", cluster / "cluster.properties", "--id", server_id, "--data-directory", data_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=2_000_000, help=f"each has {ROWS_PER_ACCOUNT} rows")
    parser.add_argument("--shards", type=int, default=6, help="0 keeps the rows on the voters")
    parser.add_argument("--inputs", type=Path, help="a directory that keeps the CSV files for the next run")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        inputs = (arguments.inputs or Path(directory)) / f"accounts-{arguments.accounts}"
        if not inputs.exists():
            inputs.mkdir(parents=True)
            write_inputs(inputs, arguments.accounts, arguments.accounts * ROWS_PER_ACCOUNT // 4)
        measure_restore(inputs, Path(directory), arguments.shards, arguments.base_port)


if __name__ == "__main__":
    main()
