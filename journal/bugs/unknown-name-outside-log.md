# HTTP rejected unknown names outside the log

Model testers of the HTTP API and of exactly-once delivery found it. A rejected fill applied later
(`http-python/rejected-name-applies-later`, `exactly-once/http-retry-applies-rejected-name`), and a booked fill's retry was
rejected after a rename (`exactly-once/retry-after-symbol-change`, `http-python/retry-after-rename-rejected`).

**Cause.** `FillEndpoint` decided validity itself, before the date and the identity, and consumed no sequence number.

**Fix.** It submits a fill with the same identity and quantity zero, which no version applies. A reserved ID alone would not do,
because a user may define any ID. If the identity is booked, the result is `unknown` with its position. `HttpApiTest` has both cases.

**Cost.** Such a rejection takes a log position, and the history shows its placeholder.

**A name that has moved to another ID** gave `conflict`, which tells a gateway to send a correction. After a conflict of a fill with
names, `NamedTrade` now reads the booking. If only the IDs of those names differ, the result is `unknown` with the position
(`HttpApiTest.retryOfABookedFillIsNoConflictAfterItsNameIsReassigned`). `duplicate` would need the name's meaning at that position,
which the state does not keep and a gateway may not scan for. The cost is one lookup per such conflict, and that a reused fill ID with
equal quantity and price but another name is `unknown` too; the same fill with IDs is a `conflict`.

**Still open.** `load fills` rejects unknown names itself.

## That fix hid real conflicts

A model reviewer found that a reused fill ID with another account's name got `unknown`, although no name had moved. A fix compared a booking exactly if it followed
the last change of any definition. It was undone: a model tester showed that a fill in flight during a rename is logged after it with the old ID, so its unchanged retry
became a `conflict` in 4 of 5 runs. That is a wrong answer, which `unknown` is not. `HttpApiTest` keeps an expected failure. `retryOfAFillThatRacedARenameIsNoConflict` guards against that fix, by booking the previous ID after a rename.

Three more designs were not built. `sequence` cannot tell a retry from a reuse, because a restarted gateway resends under a new `client_id`. A replicated flag "was ever renamed" is
exact only for definitions made under version 3, and changes the checkpoint. The names in the logged command are exact, and need a new command type and history record.

The placeholder's instrument ID can be that of a generated cash instrument. By reading, nothing follows: its quantity of zero is what rejects it.
