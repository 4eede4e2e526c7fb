# A restatement certified an edited archive

**Found by** a model tester of the risk desk and end of day: `bookings/restate-accepts-edited-archive`.

**Symptom.** The new manifest listed a date as closed, with the checksum of an archive that lacked a fill.

**Cause.** A revision starts with an empty manifest, so the earlier checksums were never compared.

**Fix.** `Extract` verifies the archives against the earlier manifest before it moves that manifest. An edit between an
interrupted restatement and its repeat is still not detected.

**Test.** `ValuationTest.restatementRefusesAnEditedArchive`.

**Cost.** One more read of each archive in a restatement.
