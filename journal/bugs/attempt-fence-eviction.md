# The leader forgot a client whose entry was uncommitted

**Found by** a model of the state machine, by reading. I reproduced it in the simulator, not on real processes.

**Symptom.** While the log's writes stall, a client submits a command, over 4,096 other client IDs submit theirs, and the first client retries.
Its command is logged and applied twice. Fills were safe from that by their identity, but a rejected one could apply after later commands.

**Cause.** `AttemptFence` makes a retry wait until the earlier attempt has applied. It kept 4,096 clients, and evicted one whatever the state of its entry.

**Fix.** It evicts only clients whose entries have applied. The limit on unapplied bytes bounds the others.

**The same table had a hang.** It kept a log index across terms. If a later leader truncated that index and this replica led again, a client without attempt
numbers, such as one of HTTP, waited until the log had grown that far. The table is now cleared in each term.

**Rejected.** Making each new client wait for the evicted ones' entries: two waiting clients would evict each other.

**Tests.** Both of `AttemptOrderTest`, which fail without the fix.

**Cost.** One boxed ID whenever a connection changes its client ID; not measured.
