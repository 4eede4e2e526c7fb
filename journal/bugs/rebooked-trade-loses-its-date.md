# A rebooked trade counted as one of its new date

**Found by** model testers of the rebooking of closed dates. A split booked afterwards did not convert the fill (8 for 12), an opening
position doubled it (200 for 100), and a rebooked correction beat a later sibling (60 for 80).

**Cause.** Only the loader knew the true date, so its checks held in one arrival order. The prefix `late-` also sorts after digits and capitals.

**Fix**, under version 3. The rules read the date from the ID (`RebookedIds`). It gives the chain's units and the row's first trade
date, and siblings compare without the prefix. A new command type would need a history record that released readers cannot decode.

**Tests.** `RebookedTradeTest`, `ClosedDateRebookingTest`.

**Cost.** The parser compares one more byte per fill, and such fills leave the fast path. A venue's own ID of this form gets the same meaning.
