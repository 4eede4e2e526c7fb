"""Follows a loaded cluster with a live book for the seconds given as the argument, and then verifies the book."""

import statistics
import sys
from time import perf_counter, process_time

import ruthven

with ruthven.Client() as client:
    book = ruthven.LiveBook(client, client.create_cut())
    first_position, start, start_cpu_s = book.position, perf_counter(), process_time()
    durations_ms = []
    while (now := perf_counter()) < start + float(sys.argv[1]):
        book.advance()
        durations_ms.append(1e3 * (perf_counter() - now))
    print(
        f"Python live book: {(book.position - first_position) / (now - start):.0f} positions/s on"
        f" {(process_time() - start_cpu_s) / (now - start):.2f} cores; reaching the end of the log takes"
        f" {statistics.median(durations_ms):.1f} ms in the median, {max(durations_ms):.0f} at most"
        f" and {durations_ms[-1]:.1f} the last time"
    )
    book.verify(client.create_cut())
