"""Times five cuts of the cluster in RUTHVEN_CONFIG, from the request to a verified Arrow table."""

from time import perf_counter

import ruthven

with ruthven.Client() as client:
    for _ in range(5):
        start = perf_counter()
        cut = client.create_cut()
        verified_s = perf_counter() - start
        table = cut.to_table()
        print(f"{table.num_rows} rows: verified after {verified_s:.3f} s, table after {perf_counter() - start:.3f} s")
