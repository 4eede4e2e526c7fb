"""Runs `ruthven bench` with frequent cuts and shows when and why they delay fills. Arguments go to `bench`."""

import contextlib
import json
import mmap
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "ruthven"
BUCKET_MS = 100
BUCKETS_PER_CUT = 6
FIRST_CUT_BUCKET = BUCKETS_PER_CUT // 3
FILL_THREADS = re.compile("sequencer|session|log-writer|gateways")
STAGES = re.compile(r"commit (\d+) us, render (\d+) us, confirmation (\d+) us")
SAFEPOINT = re.compile(r"\[(\d+)ms\].*Reaching safepoint: (\d+) ns.*Total: (\d+) ns")


class Sampler(threading.Thread):
    """Follows each process's resident memory, and the run-queue time of its threads on the path of a fill."""

    def __init__(self, process_ids: list[str]) -> None:
        super().__init__(daemon=True)
        self.start_time = time.time()
        self.files = [Path("/proc", process_id, "statm") for process_id in process_ids]
        for process_id in process_ids:
            for task in Path("/proc", process_id, "task").iterdir():
                with contextlib.suppress(OSError):  # A thread may end meanwhile.
                    if FILL_THREADS.match((task / "comm").read_text()):
                        self.files.append(task / "schedstat")
        self.first_values = self.last_values = self.read_values()

    def read_values(self) -> list[int]:
        return [int(file.read_text().split()[1]) for file in self.files]

    def run(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                time.sleep(BUCKET_MS / 1e3)
                self.last_values = self.read_values()

    def describe_process(self, process_id: str) -> str:
        growth = {"statm": 0, "schedstat": 0}
        for file, first, last in zip(self.files, self.first_values, self.last_values):
            growth[file.name] += last - first if file.parts[2] == process_id else 0
        return f"resident {growth['statm'] * mmap.PAGESIZE / 1e6:+.0f} MB; run queue {growth['schedstat'] / 1e6:.0f} ms"


def run_benchmark(directory: Path, arguments: list[str]) -> tuple[dict, Sampler]:
    """Returns the result and the sampler of the last measured period."""
    log_option = f"-Xlog:safepoint:file={directory}/%p.safepoints:timemillis"
    environment = {**os.environ, "RUTHVEN_LOG_LEVEL": "debug"}
    environment["RUTHVEN_JAVA_OPTIONS"] = f"{os.environ.get('RUTHVEN_JAVA_OPTIONS', '')} -Xlog:async {log_option}"
    command = [LAUNCHER, "bench", "--json", "--timeline", "--keep", "--directory", directory, *arguments]
    command += ["--jvm-option=-Xlog:async", f"--jvm-option={log_option}"]
    result_file = directory / "result.json"
    with result_file.open("w") as output:
        process = subprocess.Popen(command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True)
        for line in process.stderr:
            if line.startswith("Measuring"):
                sampler = Sampler([file.stem for file in directory.glob("*.safepoints")])
                sampler.start()
        if process.wait() != 0:
            sys.exit(f"bench exited with status {process.returncode}: {line}")
    return json.loads(result_file.read_text()), sampler


def print_latency_by_offset(timeline: list[dict]) -> None:
    print("ms after a cut request: median of the buckets' p50/p99/max")
    for offset in range(BUCKETS_PER_CUT):
        buckets = timeline[FIRST_CUT_BUCKET + offset :: BUCKETS_PER_CUT]
        medians = (statistics.median(bucket[name] for bucket in buckets) for name in ("p50", "p99", "max"))
        print(f"  {offset * BUCKET_MS}:", "/".join(f"{median:.2f}" for median in medians))


def describe_stages(log_file: Path, cut_count: int) -> str:
    """Skips the warm-up's cuts, and the final one, which has no fills beside it."""
    samples = STAGES.findall(log_file.read_text())[-cut_count - 1 : -1]
    columns = ([int(micros) / 1e3 for micros in column] for column in zip(*samples))
    return ", ".join(
        f"{name} {statistics.median(column):.1f}/{max(column):.1f}"
        for name, column in zip(("commit", "render", "confirmation"), columns)
    )


def describe_pauses(log_file: Path, start_time: float, duration_s: float) -> str:
    pauses = [
        (int(total_ns) / 1e6, int(reaching_ns) / 1e6, int(time_ms) / 1e3 - start_time)
        for time_ms, reaching_ns, total_ns in SAFEPOINT.findall(log_file.read_text())
        if 0 <= int(time_ms) / 1e3 - start_time <= duration_s
    ]
    longest = ("{:.1f}({:.1f})@{:.1f}".format(*pause) for pause in sorted(pauses, reverse=True)[:3])
    return f"{len(pauses)} pauses {' '.join(longest)}"


def main() -> None:
    arguments = sys.argv[1:]
    has_frequent_cuts = "--scenario" not in arguments and "--cut-interval" not in arguments
    if has_frequent_cuts:
        arguments += ["--cut-interval", f"{BUCKETS_PER_CUT * BUCKET_MS}ms"]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        result, sampler = run_benchmark(directory, arguments)
        for field, value in result.items():
            if field.endswith("_ms") and isinstance(value, dict):
                print(field, *(f"{key}={number:.3g}" for key, number in value.items()))
        if has_frequent_cuts:
            print_latency_by_offset(result["timeline"])
        worst = sorted(result["timeline"], key=lambda bucket: -bucket["p99"])[:6]
        print("worst buckets, p99@second:", *(f"{bucket['p99']:.1f}@{bucket['second']:.1f}" for bucket in worst))
        print("stages median/max; pauses as total(time to safepoint)@second")
        logs = {file.read_text().split()[0]: file.with_suffix(".log") for file in directory.glob("*/*.pid")}
        for file in sorted(directory.glob("*.safepoints")):
            stages = describe_stages(logs[file.stem], result["cut_ms"]["count"]) if file.stem in logs else "generator"
            pauses = describe_pauses(file, sampler.start_time, result["measured_seconds"])
            print(f"  {stages}; {sampler.describe_process(file.stem)}; {pauses}")


if __name__ == "__main__":
    main()
