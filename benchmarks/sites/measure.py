"""Runs the main job against a new cluster in several sites, changes its voters, and records its status. See README.md."""

import argparse
import json
import shutil
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

STATUS_INTERVAL_S = 2


class Recorder:
    """Runs the operator's commands, and appends each with its times and its result to events.jsonl."""

    def __init__(self, launcher: Path, config_file: Path, output_directory: Path) -> None:
        self.launcher = launcher
        self.config_file = config_file
        self.event_file = output_directory / "events.jsonl"

    def record_event(self, **fields: Any) -> None:
        with self.event_file.open("a") as events:
            events.write(json.dumps({"time": time.time(), **fields}) + "\n")

    def run_command(self, command: str) -> None:
        start_s = time.time()
        arguments = [str(self.launcher), *command.split(), "--json", "--config", str(self.config_file)]
        process = subprocess.run(arguments, capture_output=True, text=True, check=False)
        self.record_event(
            command=command,
            seconds=round(time.time() - start_s, 2),
            exit_status=process.returncode,
            result=json.loads(process.stdout or "null"),
            error=process.stderr,
        )

    def poll_status(self) -> None:
        while True:
            self.run_command("status")
            time.sleep(STATUS_INTERVAL_S)

    def run_changes(self, commands: list[str], interval_s: float) -> None:
        for command in commands:
            time.sleep(interval_s)
            self.run_command(command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commands", nargs="*", metavar="COMMAND", help="run in order under load, such as 'voter add 4'")
    parser.add_argument("--release", type=Path, required=True, help="the directory that holds bin/ruthven")
    parser.add_argument("--config", type=Path, required=True, help="the cluster.properties of `ruthven init`")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration", type=int, required=True, help="seconds of measured load")
    parser.add_argument("--interval", type=float, default=6, help="seconds before each command")
    parser.add_argument("--preferred-site")
    parser.add_argument("--bench-option", action="append", default=[], help="an option of `ruthven bench`")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    recorder = Recorder(options.release / "bin/ruthven", options.config, options.output_directory)
    # The commands edit the configuration. The load keeps the first one, so it must learn the voters from the cluster.
    first_config_file = shutil.copy(options.config, options.config.with_name("first.properties"))
    recorder.run_command("bootstrap")
    if options.preferred_site:
        recorder.run_command(f"voter prefer-site {options.preferred_site}")
    command = [str(recorder.launcher), "bench", "--config", str(first_config_file), "--json", "--timeline"]
    command += ["--timeout", "120s", "--duration", f"{options.duration}s", *options.bench_option]
    with (options.output_directory / "bench.json").open("w") as results:
        bench = subprocess.Popen(command, stdout=results, stderr=subprocess.PIPE, text=True)
    with (options.output_directory / "bench.log").open("w", buffering=1) as log:
        for line in bench.stderr or []:
            log.write(line)
            if line.startswith("Measuring"):
                recorder.record_event(command="measure")
                threading.Thread(target=recorder.poll_status, daemon=True).start()
                threading.Thread(
                    target=recorder.run_changes, args=(options.commands, options.interval), daemon=True
                ).start()
    raise SystemExit(bench.wait())


if __name__ == "__main__":
    main()
