# An end of day that survives its operators

## Problem

Used as an operator would over a week, `eod` of 0.1.0 lost data or stopped for good in six ways:

| Case | Cause |
| --- | --- |
| A suspended run replaced a complete archive with its older one | No lock, and a rename that never looked at its target |
| A second date in the same directory replaced the first extract | The same |
| Two late fills a second starved it | Each attempt archived the whole date again |
| One night-session fill blocked every later run | The date's range of positions contained a deleted segment |
| A mistyped year with `--confirm` closed today | No rule related a date to the time |
| 8,000 groups of 256 fills exhausted a 256 MB heap | A batch was 15,000 positions, whatever they held |

## Late fills

| Option | Outcome |
| --- | --- |
| Append only the new fills | Enough for a slow source, but a fill in every round trip still starves it. Kept for version 1 |
| Close first, append afterwards | The control totals are gone, and after a crash nothing remembers that a tail is missing |
| Always freeze first | A failed archive would follow an irreversible step, every day |
| Freeze after the first refusal, then append | Chosen |

closing-dates.md had rejected a third state per date. It turned out to need no new field: a frozen date is below the
watermark and still has its source statistics. Any later run sees them and archives it. Freezing lowers the archived
position below the date's first booking, so no retention deletes it.

## Concurrent runs

A file lock covers one directory. An existing archive must also be a prefix of its replacement, which covers file
systems without working locks and files of another cluster.

The first version trusted an `applied` closing as proof that all its archives were complete, and compared them with the
history only after `duplicate`. Simulator seed 8 disproved that on the first sweep. Run A archived two dates; a booking
for the first arrived; run B closed that date alone, which removed its statistics; A's closing was then applied, with an
archive that lacked the booking. Every run now scans from its archived position to the closing position.

## Deleted segments

A deleted segment held only archived dates, so a scan for later dates may skip it. The replica does that, which also
unblocks clients of 0.1.0. It reads the watermark after it has met the gap: read before, a closing and a deletion during
the scan would make it skip selected records.

## Blocking code in the simulator

Chains of futures would have let the simulator run the job directly, at the price of a job that no longer reads as six
steps. Instead every wait goes through `Awaiter`. The simulator gives the job a thread that runs only while the
scheduler's is parked, and interrupts it by throwing from a wait.
