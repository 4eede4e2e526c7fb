"""Prints one line per fault of each run. An argument is a directory with the output of all machines of one run."""

import json
import sys
from pathlib import Path
from statistics import median

from measure import FAULTS

BASELINE_S = 5
MAX_SKEW_S = 0.3
BUCKETS_PER_SECOND = 10


def select_buckets(timeline, start_s, end_s):
    return [bucket for bucket in timeline if start_s <= bucket["second"] < end_s]


def find_normal_time(buckets, limit_ms):
    """Returns the start of the first bucket whose p99, and the median p99 of the next second, are within limit_ms."""
    latencies = [bucket["p99"] for bucket in buckets]
    for index, bucket in enumerate(buckets):
        if max(bucket["p99"], median(latencies[index : index + BUCKETS_PER_SECOND])) <= limit_ms:
            return bucket["second"]
    return float("inf")


def describe_fault(timeline, name, start_s, next_s):
    end_s = start_s + max((step.end_s for step in FAULTS[name].values()), default=BASELINE_S)
    baseline_ms = median(bucket["p99"] for bucket in select_buckets(timeline, start_s - 1 - BASELINE_S, start_s - 1))
    during = select_buckets(timeline, start_s - 2 * MAX_SKEW_S, max(start_s + 1, end_s - MAX_SKEW_S))
    after = select_buckets(timeline, during[-1]["second"] + 0.05, next_s - 2)
    worst = max(during, key=lambda bucket: bucket["p99"])
    normal_s = find_normal_time(select_buckets(timeline, start_s + MAX_SKEW_S, next_s), 2 * baseline_ms) - start_s
    return {
        "gap_ms": round(max(bucket["longest_gap"] for bucket in during)),
        "normal_s": round(normal_s, 1),
        "p99_before_ms": round(baseline_ms, 1),
        "p99_during_ms": round(median(bucket["p99"] for bucket in during), 1),
        "p99_worst_ms": round(worst["p99"]),
        "cut_ms": round(max(bucket["cut"] for bucket in during)),
        "gap_after_ms": round(max(bucket["longest_gap"] for bucket in after)),
    }


def print_run(directory):
    results = json.loads((directory / "bench.json").read_text())
    faults = json.loads((directory / "schedule.json").read_text())["faults"]
    replicas = {path.stem: json.loads(path.read_text()) for path in sorted(directory.glob("replica-*.json"))}
    print(directory, {name: results[name] for name in ("verified", "fills_per_second", "elections", "cut_ms")})
    next_times = [start_s for _, start_s in faults[1:]] + [float("inf")]
    for index, ((name, start_s), next_s) in enumerate(zip(faults, next_times, strict=True)):
        figures = describe_fault(results["timeline"], name, start_s, next_s)
        for replica, observations in replicas.items():
            figures |= {f"{replica}.{key}": value for key, value in observations[index].items()}
        print(f"  {name:15}", *(f"{key}={value}" for key, value in figures.items()))


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_run(Path(argument))
