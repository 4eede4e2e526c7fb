# An invalid FIX map file left the old names in use

A model tester added an invalid row to the account map, and moved a symbol in the valid symbol map. Fills kept going to the old instrument, with only a warning in the log.

**Cause and fix.** A failed reload kept the previous names without limit. An invalid file may override any name, so reports are now unbooked with its error until it is valid.
Suspending only its earlier rows was rejected, because a new row would be missed. Test: `ReportBookerTest.invalidMapFileSuspendsTheOldNames`.

**Cost.** A mistake in a map stops the session's bookings until it is corrected and the reports are replayed.
