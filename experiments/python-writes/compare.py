"""Compares the product's tables with JSON requests, and with a Python client of the wire protocol.

Usage: compare.py LOCAL_CLUSTER_DIRECTORY ROW_COUNT, with clients/python/{src,benchmarks} on PYTHONPATH.

The wire client is a lower bound of the work: it has no validation, names, amendments, groups, TLS or failover.
"""

import hashlib
import hmac
import json
import os
import socket
import struct
import sys
import time
from http.client import HTTPConnection
from pathlib import Path

import numpy as np
import pyarrow as pa
import ruthven
from numpy.typing import NDArray
from submit_fills import create_fills, load_reference_data, sum_quantities

SUBMISSION_ROW_COUNT = 4096
WINDOW_SUBMISSION_COUNT = 8
DIRECTORY = Path(sys.argv[1])
SETTINGS = dict(line.split("=", 1) for line in (DIRECTORY / "cluster.properties").read_text().split() if "=" in line)
TOKEN = (DIRECTORY / "credentials/admin.token").read_text().strip()


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_varints(values: NDArray[np.int64]) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
    """Returns a row of bytes per value, and which of them belong to its encoding."""
    width = max(1, -(-int(values.max()).bit_length() // 7))
    shifted = values[:, None] >> 7 * np.arange(width)
    used = shifted > 0
    used[:, 0] = True
    return (shifted & 127 | (shifted > 127) << 7).astype(np.uint8), used


def encode_commands(fills: pa.Table) -> bytes:
    count = len(fills)
    columns = {name: fills[name].to_numpy() for name in fills.column_names}
    days = columns["trade_date"].astype(np.int64)
    price, scale = np.rint(columns["price"] * 100).astype(np.int64), np.full(count, 2)
    for _ in range(2):
        has_zero = (price % 10 == 0) & (scale > 0)
        price, scale = np.where(has_zero, price // 10, price), scale - has_zero
    offsets = columns["execution_time"].astype(np.int64) - days * 86_400_000_000
    uuids = np.frombuffer(bytes.fromhex("".join(columns["fill_id"]).replace("-", "")), np.uint8).reshape(count, 16)
    identity = np.stack([days, columns["source"]], 1).astype("<u2").view(np.uint8)
    head = np.hstack([np.full((count, 2), 1, np.uint8), identity, np.full((count, 1), 65, np.uint8), uuids])
    signed = [value << 1 ^ value >> 63 for value in (columns["quantity"], price, offsets)]
    parts = [encode_varints(value) for value in (columns["account_id"], columns["instrument_id"], scale, *signed)]
    matrix = np.hstack([head, *(part[0] for part in parts)])
    used = np.hstack([np.ones(head.shape, bool), *(part[1] for part in parts)])
    matrix[:, 0] = used.sum(1) - 1
    return matrix[used].tobytes()


def submit_over_wire(fills: pa.Table, leader_id: int, term: int) -> None:
    host, port = SETTINGS[f"replica.{leader_id}.address"].split(":")
    stream = socket.create_connection((host, int(port))).makefile("rwb")

    def send_frame(frame: bytes) -> None:
        stream.write(struct.pack("<I", len(frame)) + frame)
        stream.flush()

    def receive_frame() -> bytes:
        return stream.read(struct.unpack("<I", stream.read(4))[0])

    def await_results() -> None:
        while (frame := receive_frame())[0] != 65:
            assert frame[0] != 69, frame

    fingerprint = hashlib.sha256(TOKEN.encode()).hexdigest().encode()
    hello = bytes([ord("H"), 2, 1, leader_id, 0, 64]) + fingerprint + os.urandom(16)
    send_frame(hello)
    send_frame(b"P\x20" + hmac.digest(TOKEN.encode(), b"C" + receive_frame()[1:17] + hello, "sha256"))
    assert receive_frame()[:1] == b"W"
    starts = range(0, len(fills), SUBMISSION_ROW_COUNT)
    for index, start in enumerate(starts):
        if index >= WINDOW_SUBMISSION_COUNT:
            await_results()
        head = b"\x01" + encode_varint(index + 1) + encode_varint(term) + b"\x01\x00\x00"
        send_frame(head + encode_commands(fills.slice(start, SUBMISSION_ROW_COUNT)))
    for _ in starts[:WINDOW_SUBMISSION_COUNT]:
        await_results()


def submit_as_json(fills: pa.Table, connection: HTTPConnection) -> None:
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
    for batch in fills.to_batches(1024):
        body = json.dumps({"fills": batch.to_pylist()}, default=lambda value: value.isoformat())
        connection.request("POST", "/v1/fills", body, headers)
        assert len(json.load(connection.getresponse())["results"]) == len(batch)


def read_cpu_seconds(replica_id: int) -> float:
    fields = Path(f"/proc/{(DIRECTORY / f'replica-{replica_id}.pid').read_text().strip()}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    client = ruthven.Client(DIRECTORY / "cluster.properties")
    load_reference_data(client)
    connection = HTTPConnection(SETTINGS["replica.1.http_address"])
    connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {TOKEN}"})
    status = json.load(connection.getresponse())
    leader_id = status["leader"]
    term = status["replicas"][leader_id - 1]["term"]
    leader_address = SETTINGS[f"replica.{leader_id}.http_address"]
    options = {
        "tables": (1, lambda fills: client.submit_fills(fills).raise_for_failure()),
        "wire": (1, lambda fills: submit_over_wire(fills, leader_id, term)),
        "json": (20, lambda fills: submit_as_json(fills, HTTPConnection(leader_address))),
    }
    for name, (divisor, submit) in list(options.items()) * 3:
        fills = create_fills(int(sys.argv[2]) // divisor)
        expected_sum = sum_quantities(client) + fills["quantity"].to_numpy().sum()
        before = np.array([time.perf_counter(), time.process_time(), read_cpu_seconds(leader_id)])
        submit(fills)
        after = np.array([time.perf_counter(), time.process_time(), read_cpu_seconds(leader_id)])
        wall_us, python_us, leader_us = (after - before) / len(fills) * 1e6
        assert sum_quantities(client) == expected_sum
        print(f"{name} {1e6 / wall_us:.0f}/s python {python_us:.2f} us leader {leader_us:.1f} us")


if __name__ == "__main__":
    main()
