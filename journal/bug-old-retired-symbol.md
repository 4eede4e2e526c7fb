# A retired symbol failed reports and marks files after 10 ends of day

**Found by** the model that fixed `risk-desk/retirement-fails-every-report`.

**Cause.** The cluster keeps retired IDs but no symbols, and `RetiredInstrumentFinder` searched 10 cuts.

**Fix.** It continues with the older end-of-day cuts, at halving intervals, until it has the symbol or those of all retired IDs.
Test: `ValuationTest.symbolStaysRetiredAfterManyEndsOfDay`.

**Limit.** It stops at 128 cuts, or a misspelt symbol would rebuild years of them. With 1,800 dates it finds an instrument that was in 16
consecutive cuts. `RetiredInstrumentFinderTest.searchesTheOnlyCutOfAnOldInstrument` is the expected failure. Symbols in the replicated
state were rejected again, because they grow without bound.

**Cost.** An old or misspelt symbol can download 128 cuts instead of 10.
