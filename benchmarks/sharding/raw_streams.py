"""Times raw TCP streams of a cut's bytes, which is the limit of its download between the same machines.

Usage: raw_streams.py send PORT
       raw_streams.py receive MEGABYTES ROUNDS HOST:PORT...
Receivers start a round together whenever their clocks reach a multiple of 3 s, and divide the bytes among the addresses.
"""

import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK_BYTES = 1 << 20
ROUND_INTERVAL_S = 3


def send_blocks(connection: socket.socket) -> None:
    block = bytes(BLOCK_BYTES)
    while connection.recv(1):
        connection.sendall(block)


def serve_blocks(port: int) -> None:
    with socket.create_server(("", port)) as listener:
        while True:
            threading.Thread(target=send_blocks, args=(listener.accept()[0],), daemon=True).start()


def receive_blocks(connection: socket.socket, block_count: int) -> None:
    connection.sendall(bytes(block_count))
    buffer = bytearray(BLOCK_BYTES)
    for _ in range(block_count):
        if connection.recv_into(buffer, BLOCK_BYTES, socket.MSG_WAITALL) < BLOCK_BYTES:
            sys.exit("a sender closed its connection")


def time_rounds(megabytes: int, round_count: int, addresses: list[str]) -> None:
    connections = [socket.create_connection((host, int(port))) for host, port in (a.split(":") for a in addresses)]
    block_count = round(megabytes * 1e6 / BLOCK_BYTES / len(connections))
    with ThreadPoolExecutor(len(connections)) as threads:
        for _ in range(round_count):
            time.sleep(-time.time() % ROUND_INTERVAL_S)
            start_s = time.time()
            list(threads.map(receive_blocks, connections, [block_count] * len(connections)))
            print(f"{1e3 * (time.time() - start_s):.0f}", end=" ", flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "send":
        serve_blocks(int(sys.argv[2]))
    else:
        time_rounds(int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
