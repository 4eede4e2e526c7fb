# A rebooking that was repeated after a restore booked a fill twice

Found by a model tester of the operator's tools. A date was open in the backup. It closed later, and one of its fills was rebooked as `late-D:ID`. After the restore the operator resent the
bookings from the archives, which have that copy, and repeated the rebooking as the guide says. `ClosedDateRebooker` looked for a copy only if the row's date was closed.

It now looks for the copy of every row. A plain load or a gateway still does not, so the guide on resending names the case.

Test: `ClosedDateRebookingTest.tradeOfAnOpenDateIsADuplicateOfItsRebookedCopy`. Cost: `--rebook-closed-dates` reads the history although the file has only open dates.
