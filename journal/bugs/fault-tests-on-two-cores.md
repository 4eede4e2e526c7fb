# Two fault tests exceed their limit on two cores

`bin/test` on 2 cores of a busy machine fails two methods of `PromisesTest` with `LONG_OUTAGE`. Both lack CPU time, and neither had a wrong answer.

| Method | Gaps, s, against 10 | Cause | At 2,500 operations/s instead of 10,000 |
| --- | --- | --- | --- |
| `changesOfTheVotersLoseNothing` | 10.9, 27.3, 22.9 | Five servers, the recorder, `eod` and backups saturate both cores. Replicas report `slow_cpu` and a leader loses its majority before the first fault. Only the gateways with a timeout of 2 s were named | 0.3, 0.4, 0.6 |
| `shardServerFailuresChangeNoCut`, at `KILL_ALL_SHARDS` | 17.6 | Commands that read rows wait until two servers have started, about 5 s, and replayed, 4 to 6 s more. `KILL_ALL` takes 14 s there, within its limit of a minute | 15.5 |

On 32 cores the longest of these gaps was 2.4 s.
