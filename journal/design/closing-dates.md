# Closing trade dates

**Problem.** End of day archives the earlier dates and then closes them, and closing allows their history to be deleted.
A late fill that arrives between the two steps would be in neither the archive nor the cluster.

| Option | Outcome |
| --- | --- |
| Close first, archive afterwards | If the archive then fails, the irreversible step has already happened. |
| Separate "archive confirmed" and "close" commands | Has the race above, and a third state per date. |
| One `CloseDates` command that carries the archived position | Chosen. |

The state machine already knows each source's last position per date. If one lies beyond the archived position it rejects
the command, and the client archives again. A closed date is therefore always completely archived.

**Opening positions** need to know whether a row carries an earlier date's balance. Refusing every existing row would fail
whenever a gateway starts before the back office has loaded. Each row keeps the lowest trade date that touched it, and an
opening position counts as the day before, which also refuses a second one under another ID.
