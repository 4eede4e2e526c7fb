"""Real replica processes, controlled through bin/ruthven."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

LAUNCHER = Path(__file__).parents[3] / "bin" / "ruthven"
_TIMEOUT_S = 120
_T = TypeVar("_T")


def _wait_for_value(description: str, read_value: Callable[[], _T | None]) -> _T:
    deadline = time.monotonic() + _TIMEOUT_S
    while (value := read_value()) is None:
        assert time.monotonic() < deadline, f"no {description} after {_TIMEOUT_S} s"
        time.sleep(0.01)
    return value


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_file = directory / "cluster.properties"

    def run_command(self, *arguments: object) -> Any:
        environment = {**os.environ, "RUTHVEN_CONFIG": str(self.config_file)}
        command = [str(LAUNCHER), *map(str, arguments), "--json"]
        result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, timeout=300)
        assert result.returncode == 0, result.stdout
        return json.loads(result.stdout)

    def load_csv(self, kind: str, header: str, lines: Iterable[str], *options: str) -> None:
        file = self.directory / f"{kind}.csv"
        file.write_text("\n".join([header, *lines]), "utf-8")
        self.run_command("load", kind, file, *options)

    def load_fills(self, lines: Iterable[str]) -> None:
        """Each line is ``fill_id,account_id,instrument_id,quantity,price``."""
        header = "trade_date,source,fill_id,account_id,instrument_id,quantity,price"
        self.load_csv("fills", header, (f"2027-01-08,1,{line}" for line in lines))

    def write_config_of(self, replica_id: int) -> Path:
        """Returns a configuration that lists no other voter."""
        lines = self.config_file.read_text().splitlines(keepends=True)
        file = self.directory / f"only-{replica_id}.properties"
        file.write_text("".join(line for line in lines if not re.match(rf"replica\.(?!{replica_id}\.)", line)))
        return file

    def wait_for_leader(self) -> int:
        """The status names no leader during an election."""
        return int(_wait_for_value("leader", lambda: self.run_command("status")["leader"]))

    def send_signal(self, replica_id: int, signal_number: int) -> None:
        """Waits for the effect of SIGSTOP, because all threads run until one of them has received the signal."""
        process_id = int((self.directory / f"replica-{replica_id}.pid").read_text())
        os.kill(process_id, signal_number)
        if signal_number == signal.SIGSTOP:
            status_file = Path(f"/proc/{process_id}/status")
            _wait_for_value(f"stop of replica {replica_id}", lambda: re.search(r"State:\tT", status_file.read_text()))


@contextmanager
def start_cluster(directory: Path, *options: str) -> Iterator[LocalCluster]:
    cluster = LocalCluster(directory)
    options += ("--set=warm_up_rounds=0",)
    try:
        cluster.run_command("local", "start", "--directory", directory, *options)
        yield cluster
    finally:
        cluster.run_command("local", "stop", "--directory", directory)
