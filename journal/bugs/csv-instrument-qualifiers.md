# Preferred shares, futures and options were booked into the common stock

**Found by** a model tester of the connectors, with `Symbol Suffix=PRL`, with `Security Type=FUT` beside an `Expiry`, and with a call on the Tokyo stock `7203`.

**Cause.** The check knew only strikes, contract months and option types, and took any symbol with a digit for a contract's.

**Fix.** `QualifierCheck` also reads suffixes and security types, and takes up to four significant digits for a stock code.

| Rejected by reasoning | Ordinary file that it would refuse |
| --- | --- |
| Every numeric symbol is a stock | Hong Kong warrants, with five digits, a strike and the multiplier 1 |
| `FUT` alone | Perpetual futures |
| An expiry alone | An order's expiry |

**Tests.** Five refused and five accepted rows of `BrokerFileTest`.

**Limit.** The check depends on vocabulary. A stock code of five or more significant digits still passes for a contract.
