# Named features instead of version numbers

**Decision.** A rule tests a named `Feature`, also for state machine versions 2 and 3. The code of the old rules stays beside the new.

**Problem.** About 80 conditions in `state` compared the version with 1, 2 or 3. A reader could not tell which of them belonged together, or which behaviour each selected.

| Option | Outcome |
| --- | --- |
| One feature per version | Only renames the number |
| One feature per behaviour, 21 in all | Chosen. A search for the name finds the rule, its encoding and its decoding |
| Separate rule classes per version in `state.legacy` | Not built. `TradeRules` and `Chain` interleave the versions within methods, and each old log must keep its results, so it needs a differential run against the released builds |

The conditions were replaced by a script, which asserted that each feature has the version and the sense of the comparison that it replaced. So no result or byte can change.
Numbers remain where the subject is the number itself: activations, the codec of `LogState`, and code that only one version ran. The replacement also showed an unreachable
branch in `CutCatalog.addPastCut`.

Protocol version 1 was not deleted, although only release 0.1.0 speaks it: the wire specification of 0.3.0 offers it to users' own clients.
