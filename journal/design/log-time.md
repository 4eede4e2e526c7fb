# Log time

## Problem

In 0.1.0 an entry carried the leader's wall clock, and log time was the maximum so far. A leader whose clock was 30 days
ahead for one fill released every cut with a retention of 7 days, and log time then stood still for 30 days. Every source
looked fresh during that time, so a silent gateway raised no alert.

## Options

| Option | Outcome |
| --- | --- |
| Limit each step of log time | Rejected: a cluster that was down for a week needs a step of a week |
| Followers refuse an entry whose time is far from theirs | Rejected: fills would wait for clocks |
| Intersect intervals from round trips, as TigerBeetle does | More exact than needed, and it stops when no intervals overlap |
| The median of the voters' clocks | Right with all voters up, but it jitters by the samples' delay, and two clocks have no median |
| The leader's clock while a majority agrees within 0.5 s; otherwise continue | Chosen |

Each peer status carries the sender's clock, ten times a second. Without agreement, time continues from its last value
with the monotonic clock, raised to whatever a majority of clocks has reached. A delayed sample only reads low, so it can
cause a false warning but cannot move time forward. Followers do the same calculation, so a new leader has a value.

Continuing trusts the monotonic clock, which the simulator also makes jump. The continued time is therefore capped by the
highest wall clock. With one voter down, a wrong clock on another and no earlier agreement, the lower clock wins: time that
stands still can be caught up, and time in the future cannot.

A peer of 0.1.0 sends no clock and counts as agreeing, which is that release's behaviour during an upgrade.

## The way back

`reset-log-time` logs a command that lowers log time to its entry's time. It is never automatic, since a majority of
clocks that steps back by an hour must not make an hour of timestamps ambiguous. It also lowers each source's last fill
time, and the state keeps the range of every reset, so that a cut by time can refuse a time that names two positions.
