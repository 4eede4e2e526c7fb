# Sources that state when they have finished

**Problem.** `eod` inferred from a source's bookings whether it had passed a date. It could not know a source that had never booked, or one that
sent a later date before its backlog, and closed the date for both.

| Option | Outcome |
| --- | --- |
| Wait for every source that has a gateway credential | Credentials are files, not log state, and one that is issued ahead of time or for tests would keep every date open |
| Reject `CloseDates` in the state machine | `--confirm` and `--finished-sources` must still override, which needs new fields in two logged commands. The decision stays in `eod`, beside the older rule |
| `DefineSource` and `FinishDate` in the log | Chosen. Both survive a restart, and a restore loses a statement together with the bookings before it |

- A gateway that had never booked still lost its first date unless somebody defined it. `eod` therefore does count a gateway credential none of whose sources has booked or
  is defined. One that is issued ahead of time keeps dates open, with a warning, which is the safe error. Counting every source of a credential would do that for each spare one.
- The finished date only grows, so a late retry is harmless. The price is that a mistyped date could not be taken back, so one beyond tomorrow is rejected.
- The first rule was "the day after the finished date is unfinished". On Monday that is Saturday, which would keep Friday open every week. Counting only dates with
  bookings fails the other way: a weekday on which only the silent source traded would close. So only idle Saturdays and Sundays are skipped.
- `eod` reads the statements before the summary. In the other order a source could book and finish between the two reads, and the archive would need a second attempt.
- A Logout does not show that the venue has no more reports of a date. [fix-id-recipe.md](fix-id-recipe.md) has the FIX gateway's rule.

## Requiring a statement

An undefined source that has never booked leaves the same log as one that does not exist, so only two changes could end its known issue.

| Option | Outcome |
| --- | --- |
| `eod` closes nothing without a defined source, `--finished-sources` or `--confirm` | Prototyped as one condition in `ClosingGuard.selectFirstOpenDate`. Every schedule written for 0.3.0 stops closing dates, and so stops archiving and freeing disk space. 6 of 38 reproductions of earlier faults that run `eod` then fail. Ending the known issue thus conflicts with keeping those passing, and the default stays |
| The cluster books a fill of a closed date under the first open one | Needs the closed date's IDs, whose release is the purpose of closing. Not built |
