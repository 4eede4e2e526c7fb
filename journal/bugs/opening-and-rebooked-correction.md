# An opening position repeated a rebooked correction

**Found by** a model, from a lead of an earlier one: that a correction of an open date could move a rebooked fill into a row with an opening.

**The lead does not happen.** That correction counts from its own date, so the opening does not include it. The result is the same as if the
fill's date were still open. To show this, a test compares rebooked chains with chains of an open date, in 500 random orders.

**That test failed at its first seed**, for a related cause. Rebooked and ordinary amendments share one trade date, so the chain kept only their
winner. A rebooked correction that lost to a later-dated one left no trace in its row, and a later opening of that row, which includes the
fill, was accepted: the fill counted twice. By reading, a rebooked cancel was also rejected for the opening of a row that the fill reached only later.

**Fix**, under version 3. `ChainTimeline` orders its steps by trade date and then by original date.

**Tests.** `RebookedTradeTest.openingTreatsARebookedChainLikeOneWhoseDateIsOpen` and `openingStandsForARebookedCorrectionThatALaterDateSupersedes`.

**Cost.** Such a correction records two changes that cancel out, and can leave a flat row.
