"""Times the change stream and a live book from the retained cut given as the argument to a new cut."""

import sys
from time import perf_counter

import ruthven

with ruthven.Client() as client:
    first, last = client.get_cut(int(sys.argv[1])), client.create_cut()
    start = perf_counter()
    change_count = sum(batch.table.num_rows for batch in client.stream_changes(first.position, until=last.position))
    print(f"stream: {change_count / (perf_counter() - start):.0f} changes/s")
    book = ruthven.LiveBook(client, first)
    start = perf_counter()
    book.advance(last.position)
    print(f"live book: {change_count / (perf_counter() - start):.0f} changes/s")
    book.verify(last)
