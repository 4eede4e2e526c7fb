"""One replica's process, and the faults that root can inject on its machine."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
from contextlib import contextmanager
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

CGROUPS = {name: Path("/sys/fs/cgroup", name, "ruthven-availability") for name in ("cpu", "blkio")}
FIREWALL_TABLE = "inet ruthven_availability"


def run_command(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def read_addresses(config_file, setting):
    """Returns the host and port of each `replica.K.SETTING`, by K."""
    addresses = {}
    for line in config_file.read_text().splitlines():
        name, _, value = line.partition("=")
        if name.startswith("replica.") and name.endswith("." + setting):
            host, port = value.split(":")
            addresses[int(name.split(".")[1])] = (host, int(port))
    return addresses


class Machine:
    def __init__(self, release, config_file, replica_id, data_directory, log_file):
        self.replica_id = replica_id
        self.addresses = read_addresses(config_file, "address")
        self.peer_ips = [socket.gethostbyname(host) for key, (host, _) in self.addresses.items() if key != replica_id]
        self.data_directory = data_directory
        self.log_file = log_file
        self.command = [release / "bin/ruthven", "server", "--config", config_file, "--id", str(replica_id)]
        self.process = None
        credentials = config_file.parent / "credentials"
        tls = ssl.create_default_context(cafile=credentials / "ca.crt")
        tls.load_cert_chain(credentials / "admin.pem")
        self.http = HTTPSConnection(*read_addresses(config_file, "http_address")[replica_id], context=tls, timeout=2.5)
        for cgroup in CGROUPS.values():
            cgroup.mkdir(exist_ok=True)

    def start_replica(self):
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen([*self.command, "--data-directory", self.data_directory], stderr=log)
        for cgroup in CGROUPS.values():
            (cgroup / "cgroup.procs").write_text(str(self.process.pid))

    def stop_replica(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()

    def get_json(self, path):
        """Returns None unless the replica answers with status 200."""
        try:
            self.http.request("GET", path)
            response = self.http.getresponse()
            body = json.load(response)
            return body if response.status == 200 else None
        except (OSError, HTTPException):
            self.http.close()
            return None

    def delete_data(self):
        shutil.rmtree(self.data_directory)

    @contextmanager
    def kill_replica(self):
        self.stop_replica()
        yield

    @contextmanager
    def terminate_replica(self):
        self.stop_replica(signal.SIGTERM)
        yield

    @contextmanager
    def pause_replica(self):
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    @contextmanager
    def lose_power(self):
        """Peers see only silence, and shared memory and the page cache are lost. Unsynced writes survive."""
        with self.drop_packets(input="", output=""):
            self.stop_replica()
            for record in Path("/dev/shm").glob(f"ruthven-{self.replica_id}-*"):
                if record.read_bytes().endswith(bytes(self.data_directory.resolve())):
                    record.unlink()
            Path("/proc/sys/vm/drop_caches").write_text("3")
            yield

    @contextmanager
    def lose_machine(self):
        with self.lose_power():
            self.delete_data()
            yield

    def drop_peer_input(self):
        return self.drop_packets(input=f"ip saddr {{ {','.join(self.peer_ips)} }}")

    def drop_client_packets(self):
        peers = ",".join(self.peer_ips)
        return self.drop_packets(input=f"ip saddr != {{ {peers} }}", output=f"ip daddr != {{ {peers} }}")

    @contextmanager
    def drop_packets(self, **match_by_hook):
        """Affects only the replicas' ports."""
        ports = ",".join({str(port) for _, port in self.addresses.values()})
        chains = "".join(
            f"chain {hook}_chain {{ type filter hook {hook} priority 0 ; "
            f"{match} tcp sport {{ {ports} }} drop ; {match} tcp dport {{ {ports} }} drop ; }} ; "
            for hook, match in match_by_hook.items()
        )
        run_command(f"nft table {FIREWALL_TABLE} {{ {chains} }}")
        try:
            yield
        finally:
            run_command(f"nft delete table {FIREWALL_TABLE}")

    @contextmanager
    def limit_link(self):
        device = json.loads(run_command(f"ip -json route get {self.peer_ips[0]}"))[0]["dev"]
        limit = "root tbf rate 60mbit burst 128kb latency 50ms"
        run_command("ip link add ruthven-input up mtu 65000 type ifb")
        try:
            run_command(f"tc qdisc add dev ruthven-input {limit}")
            run_command(f"tc qdisc add dev {device} {limit}")
            run_command(f"tc qdisc add dev {device} ingress")
            run_command(
                f"tc filter add dev {device} ingress u32 match u32 0 0 action mirred egress redirect dev ruthven-input"
            )
            yield
        finally:
            run_command(f"tc qdisc del dev {device} root")
            run_command(f"tc qdisc del dev {device} ingress")
            run_command("ip link del ruthven-input")

    def limit_disk(self):
        number = self.data_directory.stat().st_dev
        device = f"{os.major(number)}:{os.minor(number)}"
        return set_limit(CGROUPS["blkio"] / "blkio.throttle.write_bps_device", f"{device} {6 << 20}", f"{device} 0")

    def limit_cpu(self):
        return set_limit(CGROUPS["cpu"] / "cpu.cfs_quota_us", "25000", "-1")


@contextmanager
def set_limit(control_file, limit, no_limit):
    control_file.write_text(limit)
    try:
        yield
    finally:
        control_file.write_text(no_limit)
