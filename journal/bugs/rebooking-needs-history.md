# Rebooking failed without the history, and misjudged booked rows

| Found by | Symptom | Cause | Fix | Test in `ClosedDateRebookingTest` |
| --- | --- | --- | --- | --- |
| The model that wrote the rebooking | After `history delete`, a fill of a closed date could not be booked | Only the history told a retry from a missing fill | `--extracts` reads the archives, which `eod` verifies before any deletion is allowed | `archivesReplaceDeletedHistory` |
| A model tester of end of day | A booked correction of an open date was "never booked", with the advice to book an adjustment | Obstacles were judged for it, but its identity was not looked up | Every member of a command that names a closed date is looked up | `bookedCommandsThatSpanAClosedAndAnOpenDateAreDuplicates` |
| The same tester, by reading | A correction whose new ID is a hash ranks at random among its siblings | The hash loses the order | It is refused | `refusesACorrectionWhoseIdWouldBeHashed` |
| The same tester | A fill that reused a cancelled ID was dropped, with exit status 0 | Its duplicate lacked the reason `cancelled` | The scan follows the applied cancels | `reportsAFillThatReusesACancelledId` |
| The same tester | A fill of a retired instrument had no remedy, or was booked to the symbol's next owner | Symbols resolve to today's instruments | Both are refused and name the adjustment. Retiring a day later would only move the limit | `fillOfARetiredInstrumentIsNotBookedToTheNextOwnerOfItsSymbol` |

The closed date's own archive is not enough: an earlier rebooking, or an opening position, is in a later one. So every date that a
manifest names must have its archive. Under version 3 the loader no longer refuses a fill before a split, which the cluster now converts.

**Cost.** None without the option. With it, a cluster that has retired instruments also sends the end-of-day cuts since the closed date.

**Fault of the first version**, found by a model tester: a released cut counted as evidence that no symbol was reused. It now needs `--extracts`.
