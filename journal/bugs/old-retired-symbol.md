# A retired symbol failed reports and marks files after 10 ends of day

**Found by** the model that fixed `risk-desk/retirement-fails-every-report`.

**Cause.** The cluster keeps retired IDs but no symbols, and `RetiredInstrumentFinder` searched 10 cuts.

**Fix.** It continues with the older end-of-day cuts, at halving intervals, until it has the symbol or those of all retired IDs.
Test: `ValuationTest.symbolStaysRetiredAfterManyEndsOfDay`.

**Limit.** It stops at 128 cuts, or a misspelt symbol would rebuild years of them. With 1,800 dates it finds an instrument that was in 16
consecutive cuts. `RetiredInstrumentFinderTest.searchesTheOnlyCutOfAnOldInstrument` is the expected failure. Symbols in the replicated
state were rejected again, because they grow without bound.

**Cost.** An old or misspelt symbol can download 128 cuts instead of 10.

**Considered later, and not built.** A search of every cut makes a misspelt symbol in a marks file take hours to fail, and still misses released cuts. The retirements in the
history name the right cuts, but with daily expiries those are all of them. A Bloom filter of symbols is bounded, but a false positive skips a misspelt row in silence. Today's
failure is visible, and removing the symbol from the file ends it.
