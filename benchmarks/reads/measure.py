"""Times the reads of ReadBenchmark.java's book through HTTP and the command line, and Python if it has the package."""

import importlib.util
import json
import os
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

LAUNCHER = Path(__file__).parents[2] / "bin" / "ruthven"
PROPERTIES = dict(
    (part.strip() for part in line.split("=", 1))
    for line in Path(os.environ["RUTHVEN_CONFIG"]).read_text().splitlines()
    if "=" in line and not line.startswith("#")
)
TOKEN_FILE = Path(os.environ["RUTHVEN_CONFIG"]).parent / "credentials" / f"{PROPERTIES.get('principal', 'admin')}.token"
TOKEN = TOKEN_FILE.read_text().strip()
CONNECTION = HTTPConnection(PROPERTIES["replica.1.http_address"].replace("\\", ""))
# The name, the repetitions, the HTTP parameter, the option, and the arguments of read_positions.
READS = [
    ("account", 200, "account_id=7", "--account=7", {"account_id": 7}),
    ("name", 100, "account_name=account-7", "--account=account-7", {"account_id": "account-7"}),
    ("desk", 50, "desk=desk-7", "--desk=desk-7", {"desk": "desk-7"}),
    ("small instrument", 50, "symbol=S2", "--instrument=S2", {"instrument_id": "S2"}),
    ("large instrument", 3, "symbol=S1", "--instrument=S1", {"instrument_id": "S1"}),
]


def measure_median(repeat_count: int, read: Callable[[], object]) -> str:
    durations_s = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        read()
        durations_s.append(time.perf_counter() - start)
    return f"{statistics.median(durations_s) * 1000:.1f}"


def send_request(path: str, body: str | None = None) -> bytes:
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
    CONNECTION.request("GET" if body is None else "POST", path, body, headers)
    response = CONNECTION.getresponse()
    contents = response.read()
    assert response.status == 200, contents
    return contents


def run_command(*arguments: str) -> None:
    subprocess.run([LAUNCHER, "positions", *arguments], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    client = __import__("ruthven").Client() if importlib.util.find_spec("ruthven") else None
    for name, repeat_count, parameter, option, arguments in READS:
        figures = {
            "http": measure_median(repeat_count, partial(send_request, f"/v1/positions?{parameter}")),
            "json": measure_median(3, partial(run_command, option, "--json")),
            "text": measure_median(1, partial(run_command, option)),
        }
        CONNECTION.close()
        if client:
            figures["python"] = measure_median(repeat_count, partial(client.read_positions, **arguments))
        print(f"{name}:", *(f"{interface} {figure}" for interface, figure in figures.items()))
    position = json.loads(send_request("/v1/cuts", "{}"))["position"]
    print("cut: http", measure_median(3, lambda: send_request(f"/v1/cuts/{position}")), end=" ")
    if client:
        print("python", measure_median(1, lambda: client.get_cut(position).to_table()), end="")
    print()


main()
