# The fault reproductions before 0.4.0

All 303 scripts that reproduce earlier faults ran against commit 713c73d3, and 80 of them also with 3 shard servers and 8 slices. With the adapted copies and repeated runs below,
all passed but `cuts/slow-link-cut`, which passed three times after a second fix.

## What an earlier pass found

`cuts/slow-link-cut` showed a regression: [format 2 repeated requests on a slow link](slow-link-downloads.md#format-2). Its first fix passed once, and then failed in the final run at the slowest rate.

`stalls/late-streams-stay-behind` and `sizes/pending-cancels-slow-all-fills` compare rates. Both failed once, on 8 cores that were several times oversubscribed, and passed unchanged in the final run.

## Adapted copies

Each asserts the same values as its original.

| Script | Change |
| --- | --- |
| Every script that runs `eod` without `--confirm` through the harness | It first defines each source that has booked, in date order. Otherwise some would pass without closing a date |
| Of those, seen to fail without it: `lifecycle/disk-full-remedy-frees-nothing`, `lifecycle/night-fill-blocks-eod`, `bookings/eod-closes-date-with-missing-fills`, `operator/archive-outage-fills-local-disks`, `operator/blocked-archive-stops-change-stream`, `operator/blocked-archive-stops-loads-and-risk`, `sizes/grouped-fills-exhaust-eod-heap` | The same. The groups `limits`, `storage` and `exactly-once` did not run without it after [definitions became required](defined-sources.md) |
| `valuation/restate-uses-next-day-marks`, `valuation/corrected-marks-become-live`, `valuation/parquet-scales-differ`, `operator/archive-outage-blocks-named-marks`, `operator/offline-backup-past-cut-stops-replicas` | Later marks have `--as-of now` |
| `valuation/split-in-price-history`, `risk-desk/retired-proxy-loses-splits` | The history has `--adjusted-through` |
| `storage/python-cut-reader-exhausts-memory` | It edits the bytes of format 1, so it asks for `--cut-format 1` |
| The `streams` script of a cut that names superseded marks | Its `CreateCut` has format 2, as a sharded cluster requires |
| `limits/file-listing-stops-replicas` | It imports `PositionStore` from the package to which that moved |

## Repeated runs

Four scripts failed in their set-up in the final run, and passed when run again.

| Script | Cause |
| --- | --- |
| `limits/file-listing-stops-replicas` | The import above |
| `operator/restored-directory-not-synced` | The copy lacked the tool beside it |
| `fix/outage-over-end-time-loses-fills` | Its replica could not restart, while another cluster answered on its port |
| `consensus/leader-behind-firewall` | A replica never listened at the first start. Probably its probed port was taken too; the log was gone |
