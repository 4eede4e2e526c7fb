"""Runs `ruthven bench --shards K ...` on this machine, and prints the phases of its cuts and the CPU use during them.

Usage: measure.py OPTIONS_OF_BENCH
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from bisect import bisect_left
from collections import Counter
from pathlib import Path

from summarize import Cut, summarize_files

SAMPLE_INTERVAL_S = 0.02
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
FIGURES = ("verified", "cut_rows", "fills_per_second", "ack_ms", "cut_ack_ms", "cut_ms", "snapshot_ms", "elections")
FIGURES += ("risk_combined_ms", "risk_accounts_written_ms")
Sample = tuple[float, Counter[str]]


def read_ticks(pids_by_name: dict[str, int]) -> Counter[str]:
    """Returns the CPU time of the machine by state, and of each process that still runs."""
    with open("/proc/stat") as machine:
        ticks = Counter(dict(zip(MACHINE_FIELDS, map(int, machine.readline().split()[1:]))))
    for name, pid in pids_by_name.items():
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        ticks[name] = int(fields[11]) + int(fields[12])
        ticks[f"rss {name}"] = int(fields[21])
    return ticks


def sample_run(bench: subprocess.Popen[bytes], directory: Path) -> list[Sample]:
    samples = []
    while bench.poll() is None:
        pids = {"bench": bench.pid}
        for path in directory.glob("*/replica-*.pid"):
            pids[path.stem.removeprefix("replica-")] = int(path.read_text() or 0)
        samples.append((time.time(), read_ticks(pids)))
        time.sleep(SAMPLE_INTERVAL_S)
    return samples


def print_cores(samples: list[Sample], cuts: list[Cut]) -> None:
    times = [sample_s for sample_s, _ in samples]
    ticks: Counter[str] = Counter()
    duration_s = 0.0
    for cut in cuts:
        start_s, before = samples[bisect_left(times, cut.requested_s)]
        end_s, after = samples[bisect_left(times, cut.requested_s + cut.get_duration_ms() / 1e3)]
        ticks += after - before
        duration_s += end_s - start_s
    names = sorted(name for name in ticks if not name.startswith("rss "))
    print("cores during cuts:", *(f"{name}={ticks[name] / TICKS_PER_SECOND / duration_s:.1f}" for name in names))
    page_gb = os.sysconf("SC_PAGE_SIZE") / 1e9
    print("resident GB:", *(f"{name[4:]}={after[name] * page_gb:.1f}" for name in sorted(after) if name[:4] == "rss "))


def main() -> None:
    launcher = Path(__file__).resolve().parents[2] / "bin/ruthven"
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        result_file = directory / "result.json"
        with result_file.open("wb") as output:
            command = [str(launcher), "bench", "--json", "--keep", "--directory", name, *sys.argv[1:]]
            bench = subprocess.Popen(command, stdout=output)
            samples = sample_run(bench, directory)
        logs = sorted(directory.glob("*/replica-*.log"))
        if bench.returncode != 0:
            for log in logs:
                print(log.name, *log.read_text().splitlines()[-3:], sep="\n")
            sys.exit(f"bench exited with {bench.returncode}: {result_file.read_text()}")
        result = json.loads(result_file.read_text())
        print_cores(samples, summarize_files([result_file, *logs]))
        print(json.dumps({key: result[key] for key in FIGURES if key in result}, separators=(",", ":")))


if __name__ == "__main__":
    main()
