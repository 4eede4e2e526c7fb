"""Runs `bin/ruthven bench` with the given arguments and summarizes what the machine did under load.

The sample starts with the first measured period, or with the closed-loop phase of `--fills N`, which must outlast it.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_SECONDS = float(os.environ.get("SAMPLE_SECONDS", "6"))
REPLICA_CORES = int(os.environ.get("REPLICA_CORES", "0"))
RESULT_FIELDS = (
    "fills_per_second",
    "ack_ms",
    "cut_ms",
    "elections",
    "highest_rate",
    "max_fills_per_second",
    "throughput_ratio",
    "overload_elections",
    "slowest_to_fastest_gateway",
    "resident_mb",
)


def read_thread_times(pid: int) -> tuple[Counter[str], Counter[str]]:
    """Returns for how many seconds each pool of threads has run, and for how many it has waited for a core."""
    running, waiting = Counter(), Counter()
    for path in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name, fields = (path / "comm").read_text().strip(), (path / "schedstat").read_text().split()
        except OSError:
            continue
        pool = re.sub(r"[-#]\d*$", "", name)
        running[pool] += int(fields[0]) / 1e9
        waiting[pool] += int(fields[1]) / 1e9
    return running, waiting


def pin_processes(pids: list[int]) -> None:
    """Gives each process REPLICA_CORES cores of its own, and the last one all that remain."""
    cores = sorted(os.sched_getaffinity(0))
    for index, pid in enumerate(pids):
        own_cores = cores[index * REPLICA_CORES :][: None if pid == pids[-1] else REPLICA_CORES]
        command = ["taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, own_cores)), str(pid)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


def read_machine_counters():
    cpu = [int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9]]
    counters = Counter(idle_cores=cpu[3] + cpu[4], stolen_cores=cpu[7])
    tcp_names, tcp_values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line)
    counters.update(tcp_segments=int(tcp_values[tcp_names.index("OutSegs")]))
    for path in Path("/sys/block").glob("*/stat"):
        fields = [int(field) for field in path.read_text().split()]
        counters.update(reads=fields[0], writes=fields[4], written_mb=fields[6] * 512 / 1e6)
    return counters


def sample_machine(pids):
    """Returns one line for the machine and one for each process, with rates per second."""
    machine, threads = read_machine_counters(), [read_thread_times(pid) for pid in pids]
    time.sleep(SAMPLE_SECONDS)
    lines = [
        " ".join(f"{name} {value / SAMPLE_SECONDS:.1f}" for name, value in (read_machine_counters() - machine).items())
    ]
    for pid, (running_before, waiting_before) in zip(pids, threads, strict=True):
        running, waiting = read_thread_times(pid)
        running, waiting = running - running_before, waiting - waiting_before
        pools = " ".join(
            f"{name} {seconds / SAMPLE_SECONDS:.2f}+{waiting[name] / SAMPLE_SECONDS:.2f}"
            for name, seconds in running.most_common(6)
            if seconds > 0.1 * SAMPLE_SECONDS
        )
        lines.append(f"{running.total() / SAMPLE_SECONDS:.1f} cores: {pools}")
    return lines


def describe_pauses(directory, start_ms):
    pauses = [
        float(duration)
        for log in directory.glob("gc-*.log")
        for time_ms, duration in re.findall(r"\[(\d+)ms\].* Pause .* ([\d.]+)ms", log.read_text())
        if int(time_ms) >= start_ms
    ]
    return f"{len(pauses)} collector pauses in all replicas, the longest {max(pauses, default=0)} ms"


def run_benchmark(directory, arguments):
    gc_log = f"--jvm-option=-Xlog:gc,gc+phases:file={directory}/gc-%p.log:timemillis"
    command = ["bin/ruthven", "bench", "--json", f"--directory={directory}", gc_log, *arguments]
    if REPLICA_CORES:
        command.append(f"--jvm-option=-XX:ActiveProcessorCount={REPLICA_CORES}")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        messages, lines, pids, start_ms = [], [], [], 0
        for message in bench.stderr:
            messages.append(message)
            if message.startswith("Loading"):
                pids = [int(path.read_text().split()[0]) for path in sorted(directory.rglob("replica-*.pid"))]
                if REPLICA_CORES:
                    pin_processes([*pids, bench.pid])
            if message.startswith("Warming") and start_ms:
                fill_count = int(arguments[arguments.index("--fills") + 1])
                lines.append(f"full speed: {fill_count / (time.time() * 1000 - start_ms) / 1000:.2f} million fills/s")
            if message.startswith(("Sending", "Measuring")) and not lines:
                start_ms = time.time() * 1000
                lines = sample_machine([*pids, bench.pid])
        output = bench.stdout.read()
    if bench.returncode != 0:
        sys.exit("".join(messages[-5:]))
    result = json.loads(output)
    print(*lines, describe_pauses(directory, start_ms), sep="\n")
    print(*(f"{step['rate']}:{step['p99']}" for step in result.get("steps", ())), end=" ")
    print(json.dumps({field: result[field] for field in RESULT_FIELDS if field in result}).replace('"', ""))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        run_benchmark(Path(scratch), sys.argv[1:])
