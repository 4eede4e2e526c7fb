# A rebooking from archives answered `conflict` for an identical correction

**Found by** a model tester of the fixes to end of day. Nothing was booked wrongly.

**Cause.** A correction's stated row was taken from its last line, but a pending amendment that it attaches adds further lines.

**Fix.** The reader stops at the line that adds the stated quantity. Test: `ArchiveReaderTest`. No cost.

Release 0.1.0 netted pending amendments into the correction, so its archive may have no line with the stated row. That `conflict` cannot be fixed. In an archive that 0.1.0 wrote, a correction to account 2 has lines
only for accounts 1 and 3: `ArchiveReaderTest.correctionThatVersion1NettedKeepsItsRow`, an expected failure.
