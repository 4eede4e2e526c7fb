"""Measures fill latency and the voters' traffic with and without consumers on learners. See README.md."""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

SOURCES = Path(__file__).resolve().parent
ROOT = SOURCES.parents[1]
LOAD_SECONDS = 45
WARM_UP_SECONDS = 25
DRAIN_SECONDS = 5
JVM_OPTIONS = {
    "Fills.java": [f"@{ROOT}/bin/jvm/server.options"],
    "Consumers.java": ["-XX:+UseParallelGC", "-Xmx4g", "-Xmn2g", "-Druthven.tls.native=true"],
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--voters", type=int, nargs="*", default=[], help="the IDs to run on this machine")
    parser.add_argument("--learners", type=int, nargs="*", default=[], help="the same, each with its consumers")
    parser.add_argument("--generator", action="store_true", help="bootstrap the cluster and send the fills")
    parser.add_argument("--start-time", type=float, default=time.time(), help="Unix time, equal on all machines")
    parser.add_argument("--phases", nargs="+", choices=["none", "idle", "cuts", "streams"], required=True)
    parser.add_argument("--seconds", type=int, default=60, help="the measured length of a phase")
    parser.add_argument("--rate", type=int, default=250_000)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--consumers", type=int, default=5, help="per learner")
    parser.add_argument("--launcher", type=Path, default=ROOT / "bin/ruthven")
    parser.add_argument("--libraries", type=Path, default=ROOT / "target/launcher/current")
    return parser.parse_args()


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def start_process(stack, *command):
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


def start_java(stack, options, source_name, *arguments):
    command = ["java", f"@{ROOT}/bin/jvm/common.options", *JVM_OPTIONS[source_name], "-cp", options.libraries / "*"]
    return start_process(stack, *command, SOURCES / source_name, options.config, *arguments)


def start_replicas(stack, options, replica_ids):
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    command = [options.launcher, "server", "--config", options.config]
    return {
        replica_id: start_process(stack, *command, "--id", replica_id, "--data-directory", directory / str(replica_id))
        for replica_id in replica_ids
    }


def read_results(process):
    output = process.communicate()[0]
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return [json.loads(line) for line in output.splitlines()]


def read_usage(process):
    """Returns the CPU seconds of the process, and the megabytes sent and received on its open TCP sockets."""
    listing = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--numeric", "--oneline"], text=True)
    sockets = "".join(line for line in listing.splitlines() if f"pid={process.pid}," in line)
    cpu_ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return {
        "cores": sum(map(int, cpu_ticks)) / os.sysconf("SC_CLK_TCK"),
        "sent_mb_s": sum(map(int, re.findall(r"bytes_acked:(\d+)", sockets))) / 1e6,
        "received_mb_s": sum(map(int, re.findall(r"bytes_received:(\d+)", sockets))) / 1e6,
    }


def print_result(options, phase_index, subject, values):
    print(json.dumps({"index": phase_index, "phase": options.phases[phase_index], "subject": subject, **values}))


def run_phase(options, phase_index, start_time, replicas):
    phase = options.phases[phase_index]
    end_time = start_time + options.seconds
    with contextlib.ExitStack() as stack:
        sleep_until(start_time - WARM_UP_SECONDS)
        consumers = None
        if options.learners and phase in ("cuts", "streams"):
            arguments = [phase, options.consumers, int(start_time * 1000), int(end_time * 1000), *options.learners]
            consumers = start_java(stack, options, "Consumers.java", *arguments)
        samples = []
        # The second sample precedes the end, at which the consumers close their sockets.
        for sample_time in (start_time, end_time - DRAIN_SECONDS):
            sleep_until(sample_time)
            samples.append([(read_usage(process), time.time()) for process in replicas.values()])
        for replica_id, (before, before_time), (after, after_time) in zip(replicas, *samples, strict=True):
            rates = {name: round((after[name] - before[name]) / (after_time - before_time), 3) for name in after}
            print_result(options, phase_index, f"replica {replica_id}", rates)
        sleep_until(end_time + DRAIN_SECONDS)
        if consumers:
            print_result(options, phase_index, f"consumers of {options.learners}", read_results(consumers)[0])


def main():
    options = parse_options()
    first_time = options.start_time + LOAD_SECONDS + WARM_UP_SECONDS
    phase_seconds = WARM_UP_SECONDS + options.seconds + DRAIN_SECONDS
    start_times = [first_time + index * phase_seconds for index in range(len(options.phases))]
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as learner_stack:
        sleep_until(options.start_time)
        voters = start_replicas(stack, options, options.voters)
        generator = None
        if options.generator:
            time.sleep(LOAD_SECONDS / 3)
            subprocess.check_output([options.launcher, "bootstrap", "--config", options.config])
            start_times_ms = [int(start_time * 1000) for start_time in start_times]
            arguments = [options.rate, options.rows, options.seconds, *start_times_ms]
            generator = start_java(stack, options, "Fills.java", *arguments)
        learners = {}
        for index, start_time in enumerate(start_times):
            if options.phases[index] == "none":
                learner_stack.close()
                learners = {}
            elif not learners:
                learners = start_replicas(learner_stack, options, options.learners)
            run_phase(options, index, start_time, voters | learners)
        for index, values in enumerate(read_results(generator) if generator else []):
            print_result(options, index, "fills", values)


if __name__ == "__main__":
    main()
