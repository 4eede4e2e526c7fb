"""Randomized model of grants, stops, logged reads and overflow allowances, compared with serial execution."""

import random
import sys
from collections import Counter

ROW_LIMIT, LARGE_LIMIT, PARTITION_COUNT, ROW_COUNT, COMMAND_COUNT = 256, 128, 3, 4, 25
ALLOWANCE = LARGE_LIMIT // PARTITION_COUNT


def decide_fill(balance: int, opening_date: int, delta: int, date: int) -> str:
    if date < opening_date:
        return "row_has_balance"
    return "applied" if abs(balance + delta) < ROW_LIMIT else "overflow"


class Partition:
    def __init__(self, index: int, rng: random.Random) -> None:
        self.index, self.cursor, self.record_index, self.committed_count = index, 0, 0, 0
        self.allowance, self.watched_rows, self.max_opening_date = ALLOWANCE, set(), 0
        self.results, self.missing_read = [], None
        self.commands = [
            (
                rng.randrange(ROW_COUNT),
                rng.choice([-1, 1]) * (rng.randrange(100, 256) if rng.random() < 0.15 else rng.randrange(1, 12)),
                rng.choice([0, 1, 1, 1]),
            )
            for _ in range(COMMAND_COUNT)
        ]

    def apply_record(self, record: dict, variant: str) -> None:
        self.record_index += 1
        if record["type"] == "opening":
            self.max_opening_date = 1
            return
        if "watched_rows" in record:
            self.allowance, self.watched_rows = ALLOWANCE, record["watched_rows"]
        if record["partition"] != self.index:
            return
        if self.cursor < record["start"] and variant != "no_skip":
            return
        reads = {row: list(value) for row, value in record.get("reads", {}).items()}
        while self.cursor < record["end"]:
            row, delta, date = self.commands[self.cursor]
            is_watched = row in self.watched_rows
            exceeds_allowance = not is_watched and abs(delta) > self.allowance
            needs_read = is_watched or exceeds_allowance or date < self.max_opening_date
            if (needs_read and row not in reads) or (exceeds_allowance and variant != "no_watch"):
                self.missing_read = (self.cursor, row, abs(delta) > ALLOWANCE)
                return
            result = decide_fill(*reads[row], delta, date) if needs_read else "applied"
            if result == "applied":
                if not is_watched and not exceeds_allowance:
                    self.allowance -= abs(delta)
                if row in reads and variant != "no_overlay":
                    reads[row][0] += delta
            position = record["position"] + self.cursor - record["start"]
            self.results.append((position, row, delta, date, result))
            self.cursor += 1
            self.missing_read = None


def run_seed(seed: int, variant: str) -> str:
    rng = random.Random(seed)
    partitions = [Partition(index, rng) for index in range(PARTITION_COUNT)]
    log, requests, granted_ends, next_position, pause = [], [], [0] * PARTITION_COUNT, 1, None
    openings = {}

    def read_rows() -> dict[int, list[int]]:
        rows = {row: [0, 1 if row in openings else 0] for row in range(ROW_COUNT)}
        for partition in partitions:
            for _, row, delta, _, result in partition.results:
                if result == "applied":
                    rows[row][0] += delta
        return rows

    def append_grant(index: int, start: int, **fields: object) -> None:
        nonlocal next_position
        end = partitions[index].committed_count
        log.append(dict(type="grant", partition=index, start=start, end=end, position=next_position, **fields))
        next_position += end - start
        granted_ends[index] = end

    for _ in range(200_000):
        if all(partition.cursor == COMMAND_COUNT for partition in partitions):
            break
        partition, step = rng.choice(partitions), rng.random()
        if step < 0.10:
            partition.committed_count = min(COMMAND_COUNT, partition.committed_count + rng.randrange(4))
        elif step < 0.60:
            if partition.record_index < len(log):
                partition.apply_record(log[partition.record_index], variant)
        elif step < 0.66:
            if partition.missing_read:
                requests.append((partition.index, *partition.missing_read))
        elif step < 0.80:
            if pause is None and granted_ends[partition.index] < partition.committed_count:
                append_grant(partition.index, granted_ends[partition.index])
        elif step < 0.81:
            pause = None  # Timeout, or a new root leader.
        elif step < 0.88:
            if pause is None and rng.random() < 0.05:
                pause = "opening"
            elif pause is None and requests:  # Requests are reordered, repeated and lost.
                pause = rng.choice(requests)
                requests[:] = [request for request in requests if rng.random() < 0.7]
        elif pause and (variant == "no_pause" or all(p.record_index == len(log) for p in partitions)):
            rows = read_rows()
            if pause == "opening":
                row = rng.randrange(ROW_COUNT)
                if row not in openings:
                    openings[row] = next_position
                    log.append({"type": "opening"})
                    next_position += 1
            else:
                index, start, row, is_large = pause
                watched_rows = {key for key, value in rows.items() if abs(value[0]) >= LARGE_LIMIT}
                if is_large and variant != "no_watch":
                    watched_rows.add(row)
                append_grant(index, start, reads={row: rows[row]}, watched_rows=watched_rows)
            pause = None
    else:
        return "no progress"
    positions = [result[0] for partition in partitions for result in partition.results] + list(openings.values())
    if len(set(positions)) != len(positions):
        return "position reused"
    if any(partition.results != sorted(partition.results) for partition in partitions):
        return "out of order"
    balances = [0] * ROW_COUNT
    for position, row, delta, date, result in sorted(
        result for partition in partitions for result in partition.results
    ):
        expected = decide_fill(balances[row], 1 if openings.get(row, 1 << 60) < position else 0, delta, date)
        if result != expected:
            return "wrong result"
        if result == "applied":
            balances[row] += delta
    return "ok"


if __name__ == "__main__":
    for variant, seed_count in [
        ("design", int(sys.argv[1])),
        ("no_watch", 2000),
        ("no_pause", 2000),
        ("no_skip", 2000),
        ("no_overlay", 2000),
    ]:
        print(variant, dict(Counter(run_seed(seed, variant) for seed in range(seed_count))), flush=True)
