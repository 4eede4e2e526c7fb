# Takeover in one command

## Problem

A takeover had five manual steps on several machines: stop the learners, back up each disk, choose one, restore it on new voters, start them. Each
backup and restore copies the whole history, and the choice had once been made wrongly.

## Options

| Option | Result |
| --- | --- |
| The command runs those steps on the disks | It cannot stop a process or write a disk on another machine. One command only for a local cluster |
| It downloads the best learner's files and uploads them | A learner cannot checkpoint without voters, and nothing accepts an upload. Time grows with the history |
| The best learner becomes the only voter, and the others join | A list of one cannot grow (counterexample 2 of `voter-changes.md`) |
| The best learner restores itself, and the others start empty | A majority is then damaged, and rule 3 elects nobody |
| **Each learner keeps its log, and writes a hard state with a new cluster ID and the site's learners as voters** | No copy, no restart and no choice |

I had planned the first. The last needs no new rule. The logs are prefixes of one committed log. No voter of the new cluster is `ACTIVE`, so rule 3 needs the vote of
each, and only a longest log gets them. Lists of the old cluster are void, and the first leader logs a Genesis, both as after a restore.

## Details

- **A check goes to all learners first.** Otherwise a converted learner dials one with an empty disk, which accepts any cluster and joins as a damaged voter without a list.
  After the check, an empty learner closes such connections.
- **The damaged flags are cleared,** as in `bootstrap`, so that one learner and two empty disks suffice. If that one disk is lost before it has replicated, the two elect an empty
  log. The command therefore fails if the new cluster is below a position that a learner had applied.
- **Open connections had verified the old ID only in their handshake.** The periodic check for revocation now also closes them, within 0.5 s.
- **A repetition must reuse the ID.** A converted learner shows in the directory that it sends: its voters are the site's learners.
- **The archive has a subdirectory per cluster ID.** Sharing it would let either cluster delete the other's only copy, so the operator copies it.

## Not done

A sharded cluster is refused: a second site has no shard servers of its own, and the first site's data directories name the old cluster. The Spin model was not extended;
the argument above rests on rule 3, which it checks. `TakeoverScenarioTest` covers each position of the longest log, a power loss between two conversions, and empty disks.
