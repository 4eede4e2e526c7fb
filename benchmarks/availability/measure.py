"""Runs the main job across machines while they inject faults on a common schedule. See README.md."""

import argparse
import json
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from machine import Machine

SET_UP_S = 45
FAULT_S = 6
POLL_INTERVAL_S = 0.05


@dataclass(frozen=True)
class Step:
    """A fault of one machine, with its start and end in seconds. A replica that it stopped starts at its end."""

    inject: object
    start_s: float = 0
    end_s: float = FAULT_S


# A step's key is its replica's distance from the leader in ID order.
FAULTS = {
    "none": {},
    "leader-kill": {0: Step(Machine.kill_replica, end_s=3)},
    "leader-pause": {0: Step(Machine.pause_replica, end_s=3)},
    "leader-power": {0: Step(Machine.lose_power, end_s=3)},
    "leader-input": {0: Step(Machine.drop_peer_input, end_s=3)},
    "leader-clients": {0: Step(Machine.drop_client_packets)},
    "leader-link": {0: Step(Machine.limit_link)},
    "leader-disk": {0: Step(Machine.limit_disk)},
    "leader-cpu": {0: Step(Machine.limit_cpu)},
    "leader-stop": {0: Step(Machine.terminate_replica, end_s=2)},
    "follower-link": {1: Step(Machine.limit_link)},
    "follower-disk": {1: Step(Machine.limit_disk)},
    "follower-cpu": {1: Step(Machine.limit_cpu)},
    "follower-kill": {1: Step(Machine.kill_replica, end_s=0.2)},
    "follower-stop": {1: Step(Machine.terminate_replica, end_s=2)},
    "resume": {1: Step(Machine.kill_replica, -1, 9), 0: Step(Machine.kill_replica, 0, 0.2)},
    "replace": {1: Step(Machine.lose_machine, -1, 1), 2: Step(Machine.lose_power, 0, 1)},
    "all-kill": dict.fromkeys(range(5), Step(Machine.kill_replica, end_s=0.2)),
    "all-power": dict.fromkeys(range(5), Step(Machine.lose_power, end_s=1)),
}


def sleep_until(epoch_s):
    time.sleep(max(0, epoch_s - time.time()))


def poll_until(get_value, deadline_s):
    """Returns the first true value and the seconds until it appeared, or two Nones at the deadline."""
    start_s = time.time()
    while time.time() < deadline_s:
        if value := get_value():
            return value, round(time.time() - start_s, 2)
        time.sleep(POLL_INTERVAL_S)
    return None, None


def find_own_status(machine, status):
    return next((replica for replica in (status or {}).get("replicas", []) if replica["id"] == machine.replica_id), {})


def find_own_condition(machine):
    condition = find_own_status(machine, machine.get_json("/v1/status")).get("condition")
    return None if condition == "healthy" else condition


def inject_fault(machine, name, fault_s, deadline_s):
    """Returns what this machine observed."""
    sleep_until(fault_s - 2)
    status, _ = poll_until(lambda: machine.get_json("/v1/status"), fault_s - 1)
    if not status or not status["leader"]:
        return {"skipped": True}
    step = FAULTS[name].get((machine.replica_id - status["leader"]) % len(machine.addresses))
    if not step:
        return {}
    observed = {}
    if step.inject is Machine.terminate_replica:
        observed["safe_to_stop"] = find_own_status(machine, status).get("safe_to_stop")
    sleep_until(fault_s + step.start_s)
    with step.inject(machine):
        if step.inject in (Machine.limit_link, Machine.limit_disk, Machine.limit_cpu):
            observed["named"] = poll_until(lambda: find_own_condition(machine), fault_s + step.end_s - 1)
        sleep_until(fault_s + step.end_s)
    if machine.process.poll() is not None:
        machine.start_replica()
        _, observed["ready_s"] = poll_until(lambda: machine.get_json("/ready"), deadline_s)
    return observed


def list_fault_times(options):
    return [options.start + SET_UP_S + index * options.interval for index in range(len(options.faults))]


def get_end_time(options):
    return list_fault_times(options)[-1] + options.interval


def run_replica(options):
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        log_file = options.output_directory / f"replica-{options.id}.log"
        machine = Machine(options.release, options.config, options.id, Path(directory, "data"), log_file)
        machine.start_replica()
        try:
            observations = []
            for name, fault_s in zip(options.faults, list_fault_times(options), strict=True):
                observations.append(inject_fault(machine, name, fault_s, fault_s + options.interval - 3))
                log_file.with_suffix(".json").write_text(json.dumps(observations))
            sleep_until(get_end_time(options) + options.drain)
        finally:
            machine.stop_replica()


def run_generator(options):
    launcher = options.release / "bin/ruthven"
    subprocess.run([launcher, "bootstrap", "--config", options.config], check=True)
    # Loading the book and the warm-up take at least 20 s.
    duration_s = round(get_end_time(options) - time.time()) - 20
    command = [launcher, "bench", "--config", options.config, "--json", "--timeline", "--timeout", "120s"]
    command += ["--duration", f"{duration_s}s", "--warm-up", "15s", *options.bench_option]
    with (options.output_directory / "bench.json").open("w") as results:
        bench = subprocess.Popen(command, stdout=results, stderr=subprocess.PIPE, text=True)
    with (options.output_directory / "bench.log").open("w", buffering=1) as log:
        for line in bench.stderr:
            log.write(line)
            if line.startswith("Measuring"):
                times = [fault_s - time.time() for fault_s in list_fault_times(options)]
                schedule = {"start": time.time(), "faults": list(zip(options.faults, times, strict=True))}
                (options.output_directory / "schedule.json").write_text(json.dumps(schedule))
            if time.time() > get_end_time(options) + options.drain:
                bench.kill()
    raise SystemExit(bench.wait())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--release", type=Path, required=True, help="the directory that holds bin/ruthven")
    parser.add_argument("--config", type=Path, required=True, help="the cluster.properties of `ruthven init`")
    parser.add_argument("--start", type=float, required=True, help="the start of the run, in seconds since the epoch")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--id", type=int, help="this machine's replica ID; without it, the machine generates the load")
    parser.add_argument("--directory", help="the parent of the temporary data directory")
    parser.add_argument("--interval", type=int, default=22, help="seconds between two faults")
    parser.add_argument("--drain", type=int, default=25, help="seconds for the final checks of the load generator")
    parser.add_argument("--bench-option", action="append", default=[], help="an option of `ruthven bench`")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    sleep_until(options.start)
    if options.id:
        run_replica(options)
    else:
        run_generator(options)


if __name__ == "__main__":
    main()
