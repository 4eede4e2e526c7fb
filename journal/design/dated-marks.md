# Dated, incremental and superseded marks

**Problem.** The last load was the live version, so a corrected close replaced today's marks. A mark from before a 4:1
split valued four times the quantity. Versions stayed in memory for two days: 28,800 of 12,000 marks overflowed the
checkpoint's 2 GiB header.

**Units.** Converting a version when a split is booked misses a close that arrives after it. One date per version fails
for `--base`: the changes can be from after an ex-date and the inherited marks from before it, with the split booked
later still. Each mark therefore keeps its origin, a date or a log position, and a cut converts. A reversed split then
needs no work. Rounding 100 / 3 would break exact profit, and refusing the cut would silence every desk, so that one mark
is omitted.

**Future times.** With a plain maximum, a mistyped year stays live for good. Refusing future times would reject a close
loaded a second early, and needs an arbitrary tolerance. A live version instead also yields to marks observed after its
load.

**Superseded contents.**

| Option | Assessment (on paper) |
| --- | --- |
| Keep the versions of open dates | 1.1 GB at one full version every 3 s |
| Ask the user to load the file again | A reader may not load marks, and a chain of changes has no file |
| Follow the chain of bases through the history | Unbounded: a feed that always names its previous version has one chain for years |
| Apply reads the history | Blocks the sequencer on cold files |
| **The leader replays to the commit, as for an old cut, and logs the contents** | Bounded by one checkpoint interval. Works for clients of 0.1.0, which retry `overloaded` |

The replay also rebuilds the rows, which it does not need. It is rare, and a second kind of replay would have to track
retirements separately.

A version with a base shares every block of 192 marks that it does not change.
