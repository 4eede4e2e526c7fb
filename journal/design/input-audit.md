# Every FIX field and every loader, checked for silent changes of meaning

**Problem.** The gateway's field meanings came from memory, and the column checks had been tried on fills only.

**Sources.** Each field of ExecutionReport in QuickFIX/J 2.3.1's dictionaries of FIX 4.2 and 4.4, apart from those of
underlyings, pegs and discretion; the data fields up to 5.0 SP2; and excerpts of CME's pages on the encapsulated XML message, trade
cancels, trade corrections, Globex pricing and the Drop Copy logon. No live session was available.

## FIX

| Tags | Specification | Outcome |
| --- | --- | --- |
| 20, 150 | 4 and 19 values; only 1, 2, F, G and H of ExecType are trades | Agreed. L (triggered, from FIX 5.0) is now skipped; J and K stay unbooked |
| 17, 19 | ExecRefID is required in cancels and corrections | Agreed |
| 54, 624 | 1 and 3 buy; 2, 4, 5 and 6 sell; B and C refer to legs | Agreed. Crosses, subscriptions and loans stay unbooked |
| 32, 31, 637, 687 | The last execution; LegQty belongs to the order | Agreed |
| 14, 38, 39, 151 | State of the order | Agreed; they only detect a partial fill |
| 75, 60 | A local date and a UTC time | Agreed |
| 15, 556, 423 | Of 11 price types, cash is proportional to two | Agreed |
| 55, 65, 167, 200-206, 461, 541 | The instrument | **Differed:** two bonds of one issuer and maturity had one key. CouponRate (223) is now in it |
| 228, 253 | Factor scales the value of amortizing and indexed bonds | **Differed:** ignored. Now needs a `price_factor` |
| 192 | The far leg of a currency swap | **Differed:** the near leg was booked alone. Now unbooked |
| 442, 555 | Three values; a count of legs | **Differed:** another value, or legs without LegSymbol, made a single fill. Now unbooked, or a spread |
| 448 as the account tag | Repeats for each party | **Differed:** the first party won, whatever its role. Exactly one must now name an account |
| Any repeated tag | Invalid outside a group | **Differed:** the first value won. A required tag with two values is now unbooked |
| 24 data lengths | Each precedes its data field | The list agreed. **Differed:** a length applied to whichever field followed, and could swallow a qualifier |
| 231, 854 | Multiplier; units or contracts | Not read. A contract of 5,000 bushels priced in cents has the multiplier 50, so a comparison would refuse correct reports |
| 63, 64, 207, 762 | Settlement, exchange, subtype | Not in the default key, because stocks carry them too. Forwards need 64 in `RuthvenInstrumentTags` |
| 12, 118, 137, 159, 381 | Charges, accrued interest and totals | Not read: a fill has none |
| 1125, 1358, 1418 | Later than 4.4 | Not confirmed; each of the first and last has a setting |

| CME | Outcome |
| --- | --- |
| 35=n has one message in the element RTRF of tag 213 | Agreed |
| Tag 19 has the last nine characters of tag 17; a correction has 20=2 and a new ExecID | Agreed |
| Tag 55 is a group code, 107 the instrument, and tag 1 is in upper case | Agreed; the case is now documented |
| A Globex price times DisplayFactor is the usual price: 113700 is 1137.00 | **Differed:** cash was 100 times too large. The report does not carry the factor, so a report from `CME` needs `price_factor` |
| The Logon is signed with an HMAC | **Not built.** It could not be tested, and the manual says so |

Profiling for the comparison of speeds found a leak: `SessionLog` still put the header of every report into a map whose
reader had been removed with the move to `ReportFilter`.

## Loaders

All share the number and date parsers, the check for split numbers, total rows and the list of ignored columns.

| Input | Sides | Currency, multiplier, contract | Cancelled rows | IDs in floating point | Repeated keys |
| --- | --- | --- | --- | --- | --- |
| Fills | Stricter | Checked | Checked | Checked | Duplicate or conflict |
| Positions, adjustments, transfers | Stricter; the message named an option that they lack | Checked | **Were booked** | Checked | Refused or conflict |
| Expiries, splits | No signed quantity | Checked | **Were booked** | Checked | Conflict |
| Reversals | None | None | They are cancels | Checked | Conflict |
| Marks | None | Checked | None | Numbers | Refused |
| Exchange rates | None | **A rate per 100 units was read as per unit** | None | None | Refused |
| Instruments, accounts | None | Checked; omitted columns are kept | None | Numbers | Refused |
| Broker statements | Stricter | Checked | None | Numbers | Added, except lots under a summary |
| The gateway's maps | None | `price_factor` | None | Numbers | Refused |

Price histories, risk models and split files book nothing; `risk-inputs.md` covers them.
