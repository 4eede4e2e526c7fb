"""Times the HTTP API, the Python client and short commands on temporary clusters."""

import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from contextlib import contextmanager
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PACKAGE_DIRECTORY = ROOT / "clients/python/src"
sys.path.insert(0, str(PACKAGE_DIRECTORY))

import pyarrow.compute as pc
import ruthven

ROWS_PER_ACCOUNT = 50
FILL_HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price"
RANDOM = random.Random()


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config_file = directory / "cluster/cluster.properties"
        self.environment = {**os.environ, "RUTHVEN_CONFIG": str(self.config_file), "PYTHONPATH": str(PACKAGE_DIRECTORY)}

    def run_command(self, *arguments):
        command = [ROOT / "bin/ruthven", *arguments, "--json"]
        result = subprocess.run(command, env=self.environment, capture_output=True, check=False)
        assert result.returncode == 0, result
        return json.loads(result.stdout)

    def load_csv(self, kind, header, lines, *options):
        with open(self.directory / "input.csv", "w") as file:
            file.writelines(f"{line}\n" for line in (header, *lines))
        return self.run_command("load", kind, file.name, *options)

    def load_book(self, account_count, instrument_count):
        """Books one fill per row, and returns the total profit."""
        marks = {id: RANDOM.randrange(1, 50_000) for id in [1, *RANDOM.sample(range(2, 10**6), instrument_count - 1)]}
        self.load_csv("instruments", "instrument_id,symbol,multiplier", (f"{id},S{id},1" for id in marks))
        self.load_csv("accounts", "account_id,name", (f"{id},A{id}" for id in range(1, account_count + 2)))
        mark_lines = (f"{id},{cents / 100}" for id, cents in marks.items())
        self.load_csv("marks", "instrument_id,mark", mark_lines, "--marks-version", "close")
        instrument_ids, fills, profit = list(marks), [], 0
        for account_id in range(2, account_count + 2):
            for id in RANDOM.sample(instrument_ids, ROWS_PER_ACCOUNT):
                quantity, cents = RANDOM.randrange(-4999, 5000, 2), RANDOM.randrange(1, 50_000)
                fills.append(f"2024-01-31,1,f{len(fills)},{account_id},{id},{quantity},{cents / 100}")
                profit += quantity * (marks[id] - cents)
        self.load_csv("fills", FILL_HEADER, fills)
        return Decimal(profit) / 100


class Connection:
    """A persistent HTTP connection to the leader."""

    def __init__(self, cluster):
        lines = cluster.config_file.read_text().splitlines()
        settings = dict(line.split("=", 1) for line in lines if "=" in line)
        self.http = HTTPConnection(settings[f"replica.{cluster.run_command('status')['leader']}.http_address"])
        token = (cluster.directory / "cluster/credentials/admin.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def send_request(self, path, body=None):
        self.http.request("GET" if body is None else "POST", path, body, self.headers)
        response = self.http.getresponse()
        contents = response.read()
        assert response.status == 200, contents
        return contents

    def fetch_new_cut(self):
        position = json.loads(self.send_request("/v1/cuts", b"{}"))["position"]
        return ruthven.Cut(self.send_request(f"/v1/cuts/{position}"))


@contextmanager
def start_cluster():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        cluster.run_command("local", "start", "--directory", cluster.config_file.parent)
        try:
            yield cluster
        finally:
            cluster.run_command("local", "stop", "--directory", cluster.config_file.parent)


def measure_calls(name, call_count, function, is_correct):
    times_ms = []
    for _ in range(call_count):
        start = time.perf_counter()
        result = function()
        times_ms.append((time.perf_counter() - start) * 1000)
        assert is_correct(result), (name, result)
    first, *later = times_ms
    print(f"{name}: first {first:.0f} ms, then median {statistics.median(later):.2f}, max {max(later):.0f}", flush=True)


def create_fill():
    """Returns the fields of a fill of quantity 1 in account 1 and instrument 1."""
    return ["2024-01-31", "1", str(uuid.uuid4()), "1", "1", "1", "187.25"]


def measure_submissions(connection, request_count, fill_count):
    names = FILL_HEADER.split(",")
    bodies = [
        json.dumps({"fills": [dict(zip(names, create_fill())) for _ in range(fill_count)]}).encode()
        for _ in range(request_count)
    ]
    measure_calls(
        f"POST /v1/fills with {fill_count}",
        request_count,
        lambda: connection.send_request("/v1/fills", bodies.pop()),
        lambda body: [result["status"] for result in json.loads(body)["results"]] == ["applied"] * fill_count,
    )
    return request_count * fill_count


def measure_small_book(cluster):
    cluster.load_book(20, 100)
    connection = Connection(cluster)
    quantity = str(measure_submissions(connection, 500, 1) + measure_submissions(connection, 30, 1000))
    measure_calls(
        "GET /v1/positions",
        500,
        lambda: connection.send_request("/v1/positions?account_id=1"),
        lambda body: json.loads(body)["rows"][0]["quantity"] == quantity,
    )
    measure_calls("HTTP cut of 1,001 rows", 50, connection.fetch_new_cut, lambda cut: cut.row_count == 1001)
    measure_calls("status", 4, lambda: cluster.run_command("status"), lambda result: result["leader"])
    measure_calls(
        "positions",
        4,
        lambda: cluster.run_command("positions", "--account", "1"),
        lambda result: result["rows"][0]["quantity"] == quantity,
    )
    measure_calls(
        "cut create of 1,001 rows",
        4,
        lambda: cluster.run_command("cut", "create", "--output", cluster.directory / "small.cut"),
        lambda result: result["row_count"] == 1001,
    )
    measure_calls(
        "load fills of 1 row",
        4,
        lambda: cluster.load_csv("fills", FILL_HEADER, [",".join(create_fill())]),
        lambda result: result["applied"] == 1,
    )


def measure_large_book(cluster):
    profit = cluster.load_book(40_000, 12_000)
    subprocess.check_call([sys.executable, ROOT / "clients/python/benchmarks/fetch_table.py"], env=cluster.environment)
    connection = Connection(cluster)
    cut = connection.fetch_new_cut()
    assert pc.sum(cut.to_table()["profit"]).as_py() == profit
    measure_calls(
        "GET /v1/cuts/N of 2 million rows",
        10,
        lambda: connection.send_request(f"/v1/cuts/{cut.position}"),
        lambda body: ruthven.Cut(body).checksum == cut.checksum,
    )


if __name__ == "__main__":
    for measure_book in (measure_small_book, measure_large_book):
        with start_cluster() as temporary_cluster:
            measure_book(temporary_cluster)
