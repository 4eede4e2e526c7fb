# A peer of release 0.1.0 agreed with any clock

A model reader found it in [Log time](../design/log-time.md). During an upgrade, one wrong clock could move log time ahead.

**Cause.** Such a peer sends no clock, and its sample was the receiver's own.

**Fix.** It gives no reading. While a majority needs such peers, log time is the lowest reading, and no later than the clock at the start
of the process plus the monotonic time since. That value is never continued afterwards. Tests: `ClusterClockTest`.

**Limit.** If the only clock in the cluster is wrong when its process starts, nothing can show that. A clock that is corrected forwards
holds log time back until a second voter is upgraded.

## No rule removes that limit

The upgraded voter's inputs are its own clock and the log, whose times are only lower bounds. A clock that is a day ahead, and a correct clock
in a cluster that was idle for a day, give the same inputs, so any time that it chooses is wrong by a day in one of them.

| Option | Why it fails |
| --- | --- |
| Continue from the last logged time | Every upgrade of an idle cluster then gives fills and cuts a time in the past, with no faulty clock |
| Never lead while the peers run 0.1.0 | A 0.1.0 leader trusts its own clock without any check, so one wrong clock of three still moves log time, as it did before the upgrade |
| Refuse commands until a second voter is upgraded | The rolling upgrade fails fills |

A second model found two further inputs. Each would narrow the limit, and neither was built.

| Input | Why not |
| --- | --- |
| The `Date` header of a 0.1.0 peer's HTTP port, which a real replica sends even with status 401 | That port is optional, and need not be reachable from the voters. It would add an HTTP and TLS client to each replica, for a resolution of 1 s against a tolerance of 0.5 s |
| An entry that the 0.1.0 leader stamps after this process has started | An idle cluster has none. Otherwise it is one clock against one, so an old leader whose clock is behind would newly hold back a correct successor |

An idle cluster without HTTP has neither, so the argument holds there. And no new release can make this state tolerate one wrong clock, because two of the three possible leaders run released code that trusts its own.
The upgrade guide takes the leader last, so the only upgraded voter leads only after a change of leader.

The exposure ends with the second upgraded voter. Expected failure: `ClusterClockTest.ignoresAClockThatIsWrongFromItsStartWhileNoPeerHasAClock`.
