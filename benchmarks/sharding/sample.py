"""Records this machine's CPU, network and disk counters, for summarize.py.

Usage: sample.py ROLE-NAME.samples
Runs until it is terminated.
"""

import json
import re
import sys
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 0.025
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


def read_counters() -> dict[str, float]:
    """Returns ticks by CPU state, retransmitted TCP segments, and the bytes of the busiest network interface and of all disks."""
    with open("/proc/stat") as machine:
        counters: dict[str, float] = dict(zip(CPU_STATES, map(int, machine.readline().split()[1:])))
    lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
    interfaces = [fields for fields in map(str.split, lines) if fields[0] != "lo"]
    disks = [
        fields
        for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines())
        if re.fullmatch(r"[sv]d[a-z]+|nvme\d+n\d+", fields[2])
    ]
    protocols = Path("/proc/net/snmp").read_text().splitlines()
    tcp_names, tcp_values = (line.split()[1:] for line in protocols if line.startswith("Tcp:"))
    return counters | {
        "retransmitted": int(tcp_values[tcp_names.index("RetransSegs")]),
        "time_s": time.time(),
        "received": max((int(fields[1]) for fields in interfaces), default=0),
        "sent": max((int(fields[9]) for fields in interfaces), default=0),
        "written": sum(int(fields[9]) for fields in disks) * SECTOR_BYTES,
    }


if __name__ == "__main__":
    with open(sys.argv[1], "w", buffering=1) as output:
        output.write(json.dumps(list(read_counters())) + "\n")
        while True:
            output.write(json.dumps(list(read_counters().values()), separators=(",", ":")) + "\n")
            time.sleep(SAMPLE_INTERVAL_S)
