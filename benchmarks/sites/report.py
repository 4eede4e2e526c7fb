"""Prints one line for each state that a run of measure.py went through, and each command and long gap, in time order."""

import json
import sys
from itertools import groupby
from pathlib import Path
from statistics import median
from typing import Any

MIN_REPORTED_GAP_MS = 150

Record = dict[str, Any]
Line = tuple[float, str]


def describe_state(event: Record) -> str:
    status = event["result"] or {}
    replicas = status.get("replicas", [])
    leader_site = next((replica["site"] for replica in replicas if replica["id"] == status["leader"]), None)
    missing_ids = [replica["id"] for replica in replicas if replica["role"] == "unreachable"]
    behind_ids = [replica["id"] for replica in replicas if replica["role"] in ("recovering", "replaying")]
    text = f"leader={status.get('leader')}@{leader_site} voters={status.get('voters')} unreachable={missing_ids}"
    text += f" recovering={behind_ids} reason={status.get('reason')}"
    if slices := status.get("slices"):
        text += f" under_replicated={slices['under_replicated'] > 0} unavailable={slices['unavailable']}"
    return text


def list_states(statuses: list[Record], timeline: list[Record]) -> list[Line]:
    lines = []
    for state, group in groupby(statuses, describe_state):
        events = list(group)
        start_s, end_s = events[0]["time"] - events[0]["seconds"], events[-1]["time"]
        text = f"{state} status_s={median(event['seconds'] for event in events):.1f}"
        if buckets := [bucket for bucket in timeline if start_s <= bucket["second"] <= end_s]:
            text += "".join(f" {name}_ms={median(bucket[name] for bucket in buckets):.1f}" for name in ("p50", "p99"))
            text += f" slowest_cut_ms={max(bucket['cut'] for bucket in buckets):.0f}"
        lines.append((start_s, text))
    return lines


def list_gaps(timeline: list[Record]) -> list[Line]:
    lines = []
    for second, group in groupby(timeline, lambda bucket: int(bucket["second"])):
        gap_ms = max(bucket["longest_gap"] for bucket in group)
        if gap_ms >= MIN_REPORTED_GAP_MS:
            lines.append((float(second), f"gap_ms={gap_ms:.0f}"))
    return lines


def print_run(directory: Path) -> None:
    results = json.loads((directory / "bench.json").read_text() or "{}")
    timeline = results.pop("timeline", [])
    events = [json.loads(line) for line in (directory / "events.jsonl").read_text().splitlines()]
    start_s = next(event["time"] for event in events if event["command"] == "measure")
    for event in events:
        event["time"] -= start_s
    lines = list_states([event for event in events if event["command"] == "status"], timeline) + list_gaps(timeline)
    lines += [
        (event["time"], f"{event['command']}: exit status {event['exit_status']} after {event['seconds']} s")
        for event in events
        if event["command"] not in ("status", "measure")
    ]
    print(directory, f"start={start_s:.1f}", json.dumps(results))
    for time_s, text in sorted(lines):
        print(f"{time_s:7.1f} {text}")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_run(Path(argument))
