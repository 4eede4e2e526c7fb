"""Prints where the time of a sharded run's cuts went.

Usage: summarize.py RESULT.json... REPLICA.log... [ROLE-NAME.samples...]
Takes the --json result of each bench process, the logs of the shard servers, and what sample.py recorded on each machine.
"""

import json
import re
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from math import ceil
from pathlib import Path
from statistics import median

TICKS_PER_SECOND = 100
PHASES_PATTERN = re.compile(r"Cut (\d+): marker_received=(\S+) (.*)")


@dataclass
class Cut:
    """For each phase, the milliseconds from the first request until each process had finished it."""

    checksum: str
    requested_s: float
    phases_ms: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))

    def get_duration_ms(self) -> float:
        return max(self.phases_ms["verified"])


def parse_time_s(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[ceil(len(values) * share) - 1]


def read_cuts(result_files: list[Path]) -> dict[int, Cut]:
    """Returns the cuts that every process took, by position."""
    shares: dict[int, list[dict]] = defaultdict(list)
    for path in result_files:
        result = json.loads(path.read_text())
        if not result["verified"]:
            sys.exit(f"{path}: not verified: {result['error']}")
        risk_runs = {run["position"]: run for run in result.get("risk_runs", [])}
        for share in result["cuts"]:
            shares[share["position"]].append(share | risk_runs.get(share["position"], {}))
    cuts = {}
    for position, cut_shares in shares.items():
        if len({share["checksum"] for share in cut_shares}) > 1:
            sys.exit(f"the processes have different checksums for cut {position}")
        if len(cut_shares) == len(result_files):
            start_s = min(parse_time_s(share["requested_at"]) for share in cut_shares)
            cut = cuts[position] = Cut(cut_shares[0]["checksum"], start_s)
            for share in cut_shares:
                delay_ms = 1e3 * (parse_time_s(share["requested_at"]) - start_s)
                cut.phases_ms["verified"] += [delay_ms + float(worker_ms) for worker_ms in share["worker_ms"]]
                for snapshot_ms in share["worker_snapshot_ms"]:
                    cut.phases_ms["snapshot"].append(delay_ms + float(snapshot_ms))
                for phase in ("computed", "accounts_written"):
                    for risk_ms in share.get(f"{phase}_ms", []):
                        cut.phases_ms[f"risk_{phase}"].append(delay_ms + float(risk_ms))
                if "combined_ms" in share:
                    cut.phases_ms["risk_combined"].append(delay_ms + float(share["combined_ms"]))
    return cuts


def add_server_phases(cuts: dict[int, Cut], log_file: Path) -> None:
    for position, marker_time, fields in PHASES_PATTERN.findall(log_file.read_text()):
        if cut := cuts.get(int(position)):
            marker_ms = 1e3 * (parse_time_s(marker_time) - cut.requested_s)
            cut.phases_ms["marker"].append(marker_ms)
            for phase, duration_ms in re.findall(r"(\w+)_ms=([\d.]+)", fields):
                cut.phases_ms[phase].append(marker_ms + float(duration_ms))


def print_phases(cuts: list[Cut]) -> None:
    slowest = max(cuts, key=Cut.get_duration_ms)
    print(f"ms until half/90%/all had finished: median of {len(cuts)} cuts | slowest cut")
    for phase in sorted(slowest.phases_ms, key=lambda name: max(slowest.phases_ms[name])):
        columns = [
            "/".join(
                f"{median(get_percentile(cut.phases_ms[phase], share) for cut in group if cut.phases_ms[phase]):.0f}"
                for share in (0.5, 0.9, 1)
            )
            for group in (cuts, [slowest])
        ]
        print(f"{phase}: {' | '.join(columns)}")
    print("cut_ms:", *(f"{cut.get_duration_ms():.0f}" for cut in cuts))
    for phase in ("snapshot", "risk_combined", "risk_accounts_written"):
        if phase in slowest.phases_ms:
            print(f"{phase}_ms:", *(f"{max(cut.phases_ms[phase]):.0f}" for cut in cuts if cut.phases_ms[phase]))


def compute_usage(samples_file: Path, cuts: list[Cut]) -> dict[str, float]:
    """Returns one machine's cores by state and its MB/s, from each request until 90% of the workers had finished."""
    names, *samples = map(json.loads, samples_file.read_text().splitlines()[:-1])
    times = [sample[names.index("time_s")] for sample in samples]
    totals: Counter[str] = Counter()
    for cut in cuts:
        before = samples[bisect_left(times, cut.requested_s)]
        after = samples[bisect_left(times, cut.requested_s + get_percentile(cut.phases_ms["verified"], 0.9) / 1e3)]
        totals.update({name: end - start for name, start, end in zip(names, before, after)})
    totals["user"] += totals["nice"]
    totals["system"] += totals["irq"] + totals["softirq"]
    units = dict.fromkeys(("user", "system", "idle", "iowait", "steal"), TICKS_PER_SECOND)
    units |= dict.fromkeys(("received", "sent", "written"), 1_000_000)
    return {name: totals[name] / unit / totals["time_s"] for name, unit in units.items()}


def print_usage(samples_files: list[Path], cuts: list[Cut]) -> None:
    usages_by_role = defaultdict(list)
    for path in samples_files:
        usages_by_role[path.stem.split("-")[0]].append(compute_usage(path, cuts))
    for role, usages in usages_by_role.items():
        columns = {name: [usage[name] for usage in usages] for name in usages[0]}
        print(
            f"{role}, cores and MB/s, min/median/max:",
            *(f"{name}={min(v):.1f}/{median(v):.1f}/{max(v):.1f}" for name, v in columns.items()),
        )


def summarize_files(files: list[Path]) -> list[Cut]:
    cuts = read_cuts([path for path in files if path.suffix == ".json"])
    for path in files:
        if path.suffix == ".log":
            add_server_phases(cuts, path)
    print_phases(list(cuts.values()))
    print_usage([path for path in files if path.suffix == ".samples"], list(cuts.values()))
    return list(cuts.values())


if __name__ == "__main__":
    summarize_files([Path(argument) for argument in sys.argv[1:]])
