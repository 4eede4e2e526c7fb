# The simulator's model accepted more than the promises allow

Found by a model reviewer of the history. Each check had been widened after a seed failed.

| Check | Was | Is |
| --- | --- | --- |
| Past cuts before an upgrade | Any could be refused once version 1 had closed a date | Only those before the oldest checkpoint that version 1 must keep. The final audit also bounds the reported oldest position, and requires a cut there |
| Expired cuts | Every unpinned cut, once a retention period was set | Only one older than the period in log time; a past cut only with its history |
| Deleted history | All archived history, once a period was set | Only what is also older than the period |
| `unknown` | Any reason | A fault's reason; `date_closed` for a closed date; a logged rejection in a cluster that began at version 1 |
| `out_of_order` | Any command | A command that may have preceded its version, or a fill that was submitted twice and rejected in the log (the open bug in `forgotten-rejections.md`) |
| `history_not_archived` | Any deletion after a freeze | Exact: the model tracks each date's first position |

The system passed the stricter model unchanged: 0 of 1,350 seeds from 5,000,000 failed.
