"""Prints the phases of result files. With -r PATTERN, matching phases also get mean/max resources per kind of role."""

import collections
import re
import sys
from pathlib import Path

FIELDS = [
    "host_cpu",
    "steal",
    "process_cpu",
    "other_cpu",
    "in_mb",
    "out_mb",
    "kilopackets",
    "thread_apply",
    "log_p50",
    "log_p99",
    "history_p50",
    "ring_wait_count",
    "gc_ms",
]


def print_resources(samples: dict[str, list[dict[str, float]]]) -> None:
    for kind, rows in samples.items():
        cells = []
        for field in FIELDS:
            values = [row.get(field, 0) for row in rows]
            if max(values) > 0:
                cells.append(f"{field}={sum(values) / len(values):.3g}/{max(values):.3g}")
        print(f"      {kind}: " + " ".join(cells))
    samples.clear()


def print_file(path: str, pattern: str | None) -> None:
    samples = collections.defaultdict(list)
    is_selected = False
    for line in Path(path).read_text().splitlines():
        match = re.match(r"    ([a-z]+)\d+\.(\d) (.*)", line)
        if match:
            kind, replica, text = match.groups()
            if kind in ("group", "root"):
                kind += "_leader" if replica == "0" else "_follower"
            if is_selected:
                samples[kind].append({name: float(value) for name, value in (cell.split("=") for cell in text.split())})
            continue
        print_resources(samples)
        if line.startswith("PHASE"):
            is_selected = pattern is not None and re.search(pattern, line) is not None
        print(re.sub(r" all=.*", "", line.rstrip()))
    print_resources(samples)


arguments = sys.argv[1:]
has_pattern = arguments[0] == "-r"
for file_path in arguments[2 if has_pattern else 0 :]:
    print_file(file_path, arguments[1] if has_pattern else None)
