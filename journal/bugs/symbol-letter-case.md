# An undefined symbol was read as another in a different letter case

**Found by** a model tester of the connectors. A fill or mark of `BCpC`, a preferred share of BC, went to `BCPC` without a message.

**Cause.** Without an exact match, `NameIndex` and the Java client's `NameResolver` took the only name that is equal in any case. Price columns used the same index, and a symbol
beside an `instrument_id` was compared likewise.

**Fix.** `Symbols.isSameSymbol` serves all four. Case counts if one spelling mixes it within a word, unless the other is all lower case and so states none. Requiring exact symbols
would reject typed files with `aapl`; rejecting every mixed spelling would reject `Gold` and `IBM US Equity`.

**Tests.** `NameIndexTest.ignoresOnlyInsignificantLetterCaseOfASymbol`, `BrokerFileTest.rejectsAnUndefinedSymbolWhoseLetterCaseNamesAnotherSecurity`.

**Cost.** `EurUsd` no longer matches `EURUSD`, nor `Ba` `BA`.
