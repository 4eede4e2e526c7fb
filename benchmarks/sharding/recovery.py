#!/usr/bin/env python3
"""Times a slice checkpoint, a restart of everything and the repair of an empty disk, on a local cluster.

Each of its three shard servers has all rows, so the defaults give it the share of one server at the clearing size.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

RUTHVEN = Path(__file__).resolve().parents[2] / "bin" / "ruthven"
ROWS_PER_ACCOUNT = 10
INSTRUMENT_COUNT = 100_000
SHARD_IDS = (4, 5, 6)


def write_inputs(directory: Path, account_count: int, fill_count: int) -> None:
    """Writes the CSV files. Instruments differ in their scales, and fills change existing rows at random."""
    instrument = f"1 + (a * 7919 + k * 9973) % {INSTRUMENT_COUNT}"
    programs = {
        "instruments": 'print "instrument_id,symbol,multiplier,price_scale";'
        f'for (i = 1; i <= {INSTRUMENT_COUNT}; i++) print i ",S" i ",1," 2 + i % 3',
        "accounts": 'print "account_id,name,desk";'
        f'for (a = 1; a <= {account_count}; a++) print a ",account-" a ",desk-" a % 100',
        "positions": 'print "account_id,instrument_id,quantity,cash";'
        f"for (a = 1; a <= {account_count}; a++) for (k = 0; k < {ROWS_PER_ACCOUNT}; k++)"
        f'printf "%d,%d,%d,-%d\\n", a, {instrument}, 1 + rand() * 1000, 1 + rand() * 100000',
        "fills": 'print "trade_date,source,fill_id,account_id,instrument_id,quantity,price";'
        f"for (f = 0; f < {fill_count}; f++) {{ a = 1 + int(rand() * {account_count});"
        f"k = int(rand() * {ROWS_PER_ACCOUNT});"
        f'printf "2026-03-03,1,%d,%d,%d,%d,%.2f\\n", f, a, {instrument}, 1 + rand() * 100, 1 + rand() * 200 }}',
    }
    processes = []
    for name, program in programs.items():
        with (directory / f"{name}.csv").open("w") as output:
            processes.append(subprocess.Popen(["awk", f"BEGIN {{ {program} }}"], stdout=output))
    exit_statuses = [process.wait() for process in processes]
    if any(exit_statuses):
        raise RuntimeError("awk has failed")


def run_ruthven(*arguments: object) -> Any:
    command = [str(RUTHVEN), *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def print_duration(name: str, action: Callable[[], object]) -> None:
    start = time.monotonic()
    action()
    print(f"{name}_s={time.monotonic() - start:.1f}", flush=True)


def kill_servers(cluster: Path, server_ids: tuple[int, ...]) -> None:
    for server_id in server_ids:
        os.kill(int((cluster / f"replica-{server_id}.pid").read_text().split()[0]), signal.SIGKILL)
    time.sleep(2)


def measure_recovery(directory: Path, base_port: int) -> None:
    cluster = directory / "cluster"
    os.environ["RUTHVEN_CONFIG"] = str(cluster / "cluster.properties")
    start = ("local", "start", "--directory", cluster)
    cut_file = directory / "slice.cut"
    cut = ("cut", "create", "--slices", "0-0", "--output", cut_file, "--timeout=300s")
    checkpoint = ("shard", "checkpoint", "--timeout=300s")
    run_ruthven(*start, "--shards", 3, "--base-port", base_port)
    try:
        run_ruthven("load", "instruments", directory / "instruments.csv")
        print_duration("load_accounts", lambda: run_ruthven("load", "accounts", directory / "accounts.csv"))
        positions = ("load", "positions", directory / "positions.csv", "--trade-date", "2026-03-02")
        print_duration("load_positions", lambda: run_ruthven(*positions))
        print_duration("checkpoint_until_stable", lambda: run_ruthven(*checkpoint))
        print_duration("load_fills", lambda: run_ruthven("load", "fills", directory / "fills.csv"))
        row_count = run_ruthven(*cut)["row_count"]

        kill_servers(cluster, (1, 2, 3, *SHARD_IDS))
        print_duration("restart_until_cut", lambda: (run_ruthven(*start), run_ruthven(*cut)))
        kill_servers(cluster, SHARD_IDS[:1])
        shutil.rmtree(cluster / f"replica-{SHARD_IDS[0]}")
        print_duration("empty_disk_until_serving", lambda: run_ruthven(*start))
        kill_servers(cluster, SHARD_IDS[1:2])
        if run_ruthven(*cut)["row_count"] != row_count:
            raise RuntimeError(f"the last cut does not have {row_count} rows")
        run_ruthven(*start)
        print_duration("checkpoint_after_fills", lambda: run_ruthven(*checkpoint))
    finally:
        run_ruthven("local", "stop", "--directory", cluster)
        log = (cluster / f"replica-{SHARD_IDS[0]}.log").read_text()
        print(*re.findall(r"(?:Slice checkpoint|Loaded|Replayed|Serving|Reporting) .*", log), sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=6_200_000, help=f"each has {ROWS_PER_ACCOUNT} rows")
    parser.add_argument("--fills", type=int, default=15_000_000, help="those that the restart replays")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        write_inputs(Path(directory), arguments.accounts, arguments.fills)
        measure_recovery(Path(directory), arguments.base_port)


if __name__ == "__main__":
    main()
