#!/usr/bin/env python3
"""Runs and times the steps of a trading day. It needs only Python, awk and a release.

`local` runs all steps on one machine. On separate machines, create a configuration with `ruthven init`, set
RUTHVEN_CONFIG on each, and run the steps in this order:

    every server    start --id K
    operator        generate --rows N, bootstrap, load, fills, split, eod, members, backup
    operator        serve-backup HOST:PORT --count SERVERS     (unless the machines share the backup's directory)
    every server    lose-disk --id K, fetch-backup HOST:PORT
    server 1        restore --id 1                             (prints the new cluster_id)
    other servers   restore --id K --cluster-id ID
    every server    start --id K
    operator        verify
    every server    lose-disk --id K

A step prints one JSON line per measurement, and appends it to results.jsonl in --directory.
"""

import argparse
import filecmp
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

ROWS_PER_ACCOUNT = 10
MEMBER_COUNT = 100
SOURCE_COUNT = 30
PART_COUNT = 8
PREVIOUS_DATE, TRADE_DATE, NEXT_DATE = "2026-03-02", "2026-03-03", "2026-03-04"
FILL_PERCENTS = {PREVIOUS_DATE: 45, TRADE_DATE: 50, NEXT_DATE: 5}
TIMEOUT_S = 600
TIMEOUT = f"--timeout={TIMEOUT_S}s"


class Machine:
    """The steps, with the files of one machine."""

    def __init__(self, ruthven: Path, directory: Path, keeps_files: bool) -> None:
        self.ruthven = ruthven
        self.directory = directory.resolve()
        self.keeps_files = keeps_files
        self.inputs = self.directory / "inputs"
        self.extract = self.directory / "eod"
        self.backup = self.directory / "backup"
        self.directory.mkdir(parents=True, exist_ok=True)

    def generate_files(self, row_count: int, fill_count: int | None, holder_count: int | None) -> None:
        """Each account has 10 rows. The first `holder_count` hold instrument 1, and fills change existing rows."""
        account_count = row_count // ROWS_PER_ACCOUNT
        instrument_count = max(1000, row_count // 250)
        fill_count = row_count // 4 if fill_count is None else fill_count
        holder_count = row_count * 14 // 1000 if holder_count is None else holder_count
        stride = (instrument_count - 1) // ROWS_PER_ACCOUNT
        instrument = f"(k == 0 && a <= {holder_count} ? 1 : 2 + k * {stride} + (a * 7919 + k * 104729) % {stride})"
        programs = {
            "instruments": 'print "instrument_id,symbol,multiplier,price_scale";'
            f'for (i = 1; i <= {instrument_count}; i++) printf "%d,S%d,1,%d\\n", i, i, 2 + i % 3',
            "marks": 'print "instrument_id,mark";'
            f'for (i = 1; i <= {instrument_count}; i++) printf "%d,%.2f\\n", i, 1 + rand() * 200',
            "accounts": 'print "account_id,name,desk,member";'
            f'for (a = 1; a <= {account_count}; a++) printf "%d,account-%d,desk-%d,M%d\\n", a, a, a % 1000, '
            f"{MEMBER_COUNT} * rand() ^ 3",
            "splits": 'print "trade_date,booking_id,instrument_id,numerator,denominator,reason";'
            f'print "{TRADE_DATE},split,1,2,1,two for one"',
        }
        for part in range(PART_COUNT):
            programs[f"positions-{part}"] = (
                'print "account_id,instrument_id,quantity,cash";'
                f"for (a = {part + 1}; a <= {account_count}; a += {PART_COUNT})"
                f"for (k = 0; k < {ROWS_PER_ACCOUNT}; k++)"
                f'printf "%d,%d,%d,-%.2f\\n", a, {instrument}, 1 + rand() * 1000, 1 + rand() * 100000'
            )
        for date, percent in FILL_PERCENTS.items():
            programs[f"fills-{date}"] = (
                'print "trade_date,source,fill_id,account_id,instrument_id,quantity,price";'
                f"for (f = 0; f < {fill_count * percent // 100}; f++) {{"
                f"a = 1 + int(rand() ^ 2 * {account_count}) % {account_count};"
                f"k = int(rand() * {ROWS_PER_ACCOUNT}) % {ROWS_PER_ACCOUNT};"
                f'printf "{date},%d,E%d,%d,%d,%d,%.2f\\n", 1 + f % {SOURCE_COUNT}, f / {SOURCE_COUNT}, a, {instrument},'
                "(1 + rand() * 100) * (f % 2 ? 1 : -1), 1 + rand() * 200 }"
            )

        def write_file(seed: int, name: str) -> None:
            with (self.inputs / f"{name}.csv").open("w") as output:
                subprocess.run(["awk", f"BEGIN {{ srand({seed}); {programs[name]} }}"], stdout=output, check=True)

        self.inputs.mkdir(exist_ok=True)
        with self.time_step("generate") as result, ThreadPoolExecutor(len(programs)) as pool:
            list(pool.map(write_file, range(1, len(programs) + 1), programs))
            result.update(rows=row_count, fills=fill_count, holders=holder_count, mb=measure_mb(self.inputs))
        (self.directory / "row_count").write_text(str(account_count * ROWS_PER_ACCOUNT))

    def start_server(self, server_id: int, java_options: str) -> None:
        command = [self.ruthven, "server", *self.select_server(server_id)]
        environment = os.environ | ({"RUTHVEN_JAVA_OPTIONS": java_options} if java_options else {})
        with (self.directory / f"server-{server_id}.log").open("a") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True
            )
        (self.directory / f"server-{server_id}.pid").write_text(str(process.pid))

    def bootstrap_cluster(self) -> None:
        with self.time_step("bootstrap"):
            self.run_ruthven("bootstrap")
            self.run_ruthven("cut", "create", "--output", self.directory / "first.cut")

    def load_book(self) -> None:
        self.load_files("instruments", "instruments")
        self.load_files("accounts", "accounts", "--attribute=member")
        self.load_files("positions", "positions-*", "--trade-date", PREVIOUS_DATE)
        self.load_files("marks", "marks", "--marks-version=close")
        with self.time_step("first cut") as result:
            result.update(rows=self.create_cut("first.cut")["row_count"], mb=measure_mb(self.directory / "first.cut"))
        self.delete_files(self.directory / "first.cut")

    def load_fills(self, *dates: str) -> None:
        for date in dates:
            self.load_files("fills", f"fills-{date}", "--connections=8")

    def book_split(self) -> None:
        """The night session follows the split, so the positions by trade date differ from the cut."""
        self.load_files("splits", "splits")
        self.load_fills(NEXT_DATE)

    def run_end_of_day(self, options: list[str]) -> None:
        """The archive of the previous date has a line for each opening position and each fill."""
        sources = ",".join(str(source) for source in range(1, SOURCE_COUNT + 1))
        common = ("--trade-date", TRADE_DATE, "--output-directory", self.extract, "--finished-sources", sources)
        with self.time_step("eod") as result:
            manifest = self.run_ruthven("eod", *common, *options)
            result.update(options=options, files=len(manifest["files"]), mb=measure_mb(self.extract))
        if "closed_dates" not in manifest:
            return  # A range of slices.
        require_equal("closed dates", manifest["closed_dates"], [PREVIOUS_DATE])
        self.delete_files(*self.extract.glob("slices-*"), *self.extract.glob("*positions.csv"))
        self.delete_files(*self.extract.glob("*.parquet"))

    def export_members(self) -> None:
        view, members = self.extract / "trade-date-positions.cut", self.directory / "members"
        with self.time_step("member extracts") as result:
            export = self.run_ruthven(
                "cut", "export", view, "--format=parquet", "--split-by=member", "--output", members, is_offline=True
            )
            result.update(files=len(export["files"]), mb=measure_mb(members))
        self.delete_files(members)

    def take_backup(self) -> None:
        self.create_cut("last.cut")
        with self.time_step("backup") as result:
            self.run_ruthven("backup", "--output-directory", self.backup)
            result.update(mb=measure_mb(self.backup))

    def serve_backup(self, address: str, client_count: int) -> None:
        """Sends the backup as a plain tar stream to each of `client_count` connections."""

        def send_backup(connection: socket.socket) -> None:
            with connection:
                subprocess.run(["tar", "-c", "-C", self.backup, "."], stdout=connection.fileno(), check=True)

        with socket.create_server(parse_address(address)) as server, ThreadPoolExecutor(client_count) as pool:
            server.settimeout(TIMEOUT_S)
            for transfer in [pool.submit(send_backup, server.accept()[0]) for _ in range(client_count)]:
                transfer.result()

    def fetch_backup(self, address: str) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            try:
                connection = socket.create_connection(parse_address(address))
                break
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)
        self.backup.mkdir(exist_ok=True)
        with self.time_step("fetch backup") as result, connection:
            subprocess.run(["tar", "-x", "-C", self.backup], stdin=connection.fileno(), check=True)
            result.update(mb=measure_mb(self.backup))

    def lose_disk(self, server_id: int) -> None:
        """Kills the server, and deletes its data directory."""
        pid_file = self.directory / f"server-{server_id}.pid"
        if pid_file.exists():
            pid = int(pid_file.read_text())
            # The command line is empty once the process has ended, and differs if its ID has been reused.
            with suppress(FileNotFoundError, ProcessLookupError):
                while bytes(self.get_data_directory(server_id)) in Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)
                    time.sleep(0.2)
            pid_file.unlink()
        if self.get_data_directory(server_id).exists():
            shutil.rmtree(self.get_data_directory(server_id))

    def restore_server(self, server_id: int, cluster_id: str | None) -> str:
        """The first restore chooses the new cluster ID, and the others need it."""
        options = ["--config", os.environ["RUTHVEN_CONFIG"], *(("--cluster-id", cluster_id) if cluster_id else ())]
        with self.time_step(f"restore {server_id}") as result:
            restored = self.run_ruthven("restore", self.backup, *self.select_server(server_id), *options)
            result.update(mb=measure_mb(self.get_data_directory(server_id)), cluster_id=restored["cluster_id"])
        return str(restored["cluster_id"])

    def verify_cuts(self) -> None:
        """A new cut must have the rows of the last one before the backup, and the pinned cut the same bytes."""
        with self.time_step("first cut after the restore"):
            self.create_cut("new.cut")
        with self.time_step("compare rows"):
            cut_files = (self.directory / "last.cut", self.directory / "new.cut")
            diff = self.run_ruthven("cut", "diff", *cut_files, is_offline=True)
            require_equal("changed rows", diff["changed_row_count"], 0)
        position = json.loads((self.extract / "manifest.json").read_text())["position"]
        pinned = self.directory / "pinned.cut"
        with self.time_step("end-of-day cut after the restore"):
            self.run_ruthven("cut", "get", position, "--output", pinned)
        require_equal(f"equality of cut {position}", filecmp.cmp(pinned, self.extract / "positions.cut", False), True)

    def create_cut(self, name: str) -> Any:
        cut = self.run_ruthven("cut", "create", "--output", self.directory / name)
        require_equal("row count", cut["row_count"], int((self.directory / "row_count").read_text()))
        return cut

    def load_files(self, kind: str, pattern: str, *options: str) -> None:
        files = sorted(self.inputs.glob(f"{pattern}.csv"))
        with self.time_step(f"load {pattern}") as result:
            result.update(mb=sum(map(measure_mb, files)))
            self.run_ruthven("load", kind, *files, *options)
        self.delete_files(*files)

    def run_ruthven(self, *arguments: object, is_offline: bool = False) -> Any:
        command = [str(self.ruthven), *map(str, arguments), "--json", *([] if is_offline else [TIMEOUT])]
        with (self.directory / "commands.log").open("a") as log:
            process = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True, check=False)
        if process.returncode != 0:
            messages = (self.directory / "commands.log").read_text()[-1000:]
            raise RuntimeError(f"{command} exited with {process.returncode}: {process.stdout[:500]} {messages}")
        return json.loads(process.stdout)

    @contextmanager
    def time_step(self, name: str) -> Iterator[dict[str, object]]:
        result: dict[str, object] = {}
        start, start_times = time.monotonic(), os.times()
        yield result
        cpu_s = sum(os.times()[2:4]) - sum(start_times[2:4])
        line = json.dumps({"step": name, "s": round(time.monotonic() - start, 1), "cpu_s": round(cpu_s)} | result)
        print(line, flush=True)
        with (self.directory / "results.jsonl").open("a") as results:
            results.write(line + "\n")

    def delete_files(self, *paths: Path) -> None:
        for path in () if self.keeps_files else paths:
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def get_data_directory(self, server_id: int) -> Path:
        return self.directory / f"server-{server_id}-data"

    def select_server(self, server_id: int) -> list[str]:
        return ["--id", str(server_id), "--data-directory", str(self.get_data_directory(server_id))]


def measure_mb(path: Path) -> int:
    """Counts hard links to one file once."""
    files = [file.stat() for file in ([path] if path.is_file() else path.rglob("*")) if file.is_file()]
    return round(sum({file.st_ino: file.st_size for file in files}.values()) / 1e6)


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def require_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{subject}: expected {expected}, found {actual}")


def run_local_day(machine: Machine, arguments: argparse.Namespace, eod_options: list[str]) -> None:
    server_ids = range(1, 4 + arguments.shards)
    addresses = [f"127.0.0.1:{arguments.base_port + 2 * index}" for index in range(len(server_ids))]
    shards = ",".join(f"{address}@rack-{index % 3}" for index, address in enumerate(addresses[3:]))
    config = machine.directory / "config"
    topology = ("--addresses", ",".join(addresses[:3]), *(("--shard-addresses", shards) if shards else ()))
    machine.run_ruthven("init", "--directory", config, *topology, is_offline=True)
    os.environ["RUTHVEN_CONFIG"] = str(config / "cluster.properties")
    with (config / "cluster.properties").open("a") as properties:
        properties.write("server.threading=blocking\n")
    machine.generate_files(arguments.rows, arguments.fills, arguments.holders)
    try:
        for server_id in server_ids:
            machine.start_server(server_id, arguments.java_options)
        machine.bootstrap_cluster()
        machine.load_book()
        machine.load_fills(PREVIOUS_DATE, TRADE_DATE)
        machine.book_split()
        machine.run_end_of_day(eod_options)
        if arguments.stop_after_eod:
            return
        machine.export_members()
        machine.take_backup()
        for server_id in server_ids:
            machine.lose_disk(server_id)
        cluster_id = machine.restore_server(1, None)
        with ThreadPoolExecutor(len(server_ids)) as pool:
            list(pool.map(lambda server_id: machine.restore_server(server_id, cluster_id), server_ids[1:]))
        for server_id in server_ids:
            machine.start_server(server_id, arguments.java_options)
        machine.verify_cuts()
    finally:
        for server_id in server_ids:
            machine.lose_disk(server_id)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    steps = "local generate start bootstrap load fills split eod members backup serve-backup fetch-backup lose-disk"
    parser.add_argument("step", choices=[*steps.split(), "restore", "verify"])
    parser.add_argument("address", nargs="?", help="HOST:PORT of serve-backup, which has no authentication")
    parser.add_argument("--directory", type=Path, help="this machine's files; only local defaults to a temporary one")
    parser.add_argument("--ruthven", type=Path, default=Path(__file__).resolve().parent / "../../bin/ruthven")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--fills", type=int, help="default: a quarter of the rows")
    parser.add_argument("--holders", type=int, help="of the instrument that splits; default: 1.4%% of the rows")
    parser.add_argument("--id", type=int, help="of the server on this machine")
    parser.add_argument("--cluster-id", help="for restore, as printed by the first one")
    parser.add_argument("--count", type=int, default=1, help="of the machines that fetch the backup")
    parser.add_argument("--java-options", default="", help="of the servers, such as '-Xms8g -Xmx8g'")
    parser.add_argument("--eod-options", default="--slices", help="such as '--slices 0-63 --formats parquet'")
    parser.add_argument("--keep-files", action="store_true", help="delete no input or export after its step")
    parser.add_argument("--shards", type=int, default=3, help="for local; 0 keeps the rows on the voters")
    parser.add_argument("--base-port", type=int, default=7400, help="for local")
    parser.add_argument("--stop-after-eod", action="store_true", help="for local")
    return parser


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    step = arguments.step
    for name, is_needed in {
        "directory": step != "local",
        "id": step in ("start", "lose-disk", "restore"),
        "address": step.endswith("-backup"),
    }.items():
        if is_needed and getattr(arguments, name) is None:
            parser.error(f"{step} needs the argument {name}")
    eod_options = arguments.eod_options.split()
    with tempfile.TemporaryDirectory() as temporary_directory:
        machine = Machine(arguments.ruthven, arguments.directory or Path(temporary_directory), arguments.keep_files)
        {
            "local": lambda: run_local_day(machine, arguments, eod_options),
            "generate": lambda: machine.generate_files(arguments.rows, arguments.fills, arguments.holders),
            "start": lambda: machine.start_server(arguments.id, arguments.java_options),
            "bootstrap": machine.bootstrap_cluster,
            "load": machine.load_book,
            "fills": lambda: machine.load_fills(PREVIOUS_DATE, TRADE_DATE),
            "split": machine.book_split,
            "eod": lambda: machine.run_end_of_day(eod_options),
            "members": machine.export_members,
            "backup": machine.take_backup,
            "serve-backup": lambda: machine.serve_backup(arguments.address, arguments.count),
            "fetch-backup": lambda: machine.fetch_backup(arguments.address),
            "lose-disk": lambda: machine.lose_disk(arguments.id),
            "restore": lambda: machine.restore_server(arguments.id, arguments.cluster_id),
            "verify": machine.verify_cuts,
        }[step]()


if __name__ == "__main__":
    try:
        main()
    except RuntimeError as failure:
        sys.exit(str(failure))
