# One booking with a mistyped year kept every later file on the local disks

**Found by** a model tester of the operator's tools. It is a regression of [the archive outage's fix](archive-outage.md).

**Cause.** Every file from the first segment with an open date stayed local. A fill dated 2062 keeps its segment open for decades.

**Fix.** A segment that ends before the end of day preceding the last archived one no longer counts, and stays local alone. A night session still counts.

**Rejected.** Ignoring every segment before the archived position would make the night session's cuts depend on the archive. A limit in days
would not bound the files of a backfill, which closes many dates in an hour.

**Tests.** `ClosedDatesTest.fillWithAMistypedYearKeepsNoLaterClosedDateOnTheDisk` fails without the fix. `nightSessionBeforeTheLastEndOfDayNeedsNoArchive` guards the other side.

**A regression.** I had accepted that a scan from such a booking reads the archive. A model tester of the fixes showed that `eod` makes that scan every day, and so failed during an outage.
A scan for open dates now skips old segments without any (`SlowArchiveScenarioTest.scanOfOpenDatesSkipsTheArchivedDatesAfterAMistypedYear`).

**Cost.** A cut from the day of a booking that is dated two or more dates ahead needs the archive.
