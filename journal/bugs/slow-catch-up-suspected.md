# A suspected slowdown of catch-up after a restart

Raised by the model that led the fixes. In one run each of `bin/check-faults --faults 4 --seed 1799486147`, full progress returned 50, 98 and 124 s after the first
three faults, against 24, 32 and 31 s for release 0.2.0.

## Measurements

| Measure | 0.2.0 | Version 3 |
| --- | --- | --- |
| Replay of that workload by one cold voter, commands/s (one run, busy machine) | 438,000 | 445,000 |
| Sequencer CPU per replayed command, microseconds (another such run) | 2.56 | 2.76 |
| Amendments without their reads, share of apply | 4% | 12% |
| Seconds to full progress after the first fault; three alternating runs on an idle machine, 50 reversals/s in both | 22, 17, 28 | 21, 42, 26 |
| Longest acknowledgement gap in those runs, ms | 760, 841, 1,454 | 696, 628, 1,238 |

## Conclusion

The factor of 2 to 4 did not repeat, and nothing was changed. Amendments cost about three times the CPU under version 3, which is about a tenth of apply.
A replica catches up at its replay rate less the 270,000 commands/s that keep arriving, so a small loss, or a noisy host, lengthens that time a lot.
Three runs cannot exclude a slowdown of half. A later run with 500 reversals/s took 71, 45, 42 and 19 s, the first beside other work.

Wrong guesses: the check of an opening position against retired rows, which is as prominent in the profile of 0.2.0 because it drains a shard's queue;
and long compilations of the new rules, none of which is among the 14 longest.
