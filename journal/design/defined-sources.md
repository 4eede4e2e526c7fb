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

An undefined source that has never booked leaves the same log as one that does not exist, so no rule on the log can protect it. The first version kept the inference for
undefined sources, and with it a loss under default settings. Now no date closes until the sources are stated.

| Option | Outcome |
| --- | --- |
| Keep the inference, and list the loss | The first choice, because requiring a statement broke 6 of 38 reproductions and every schedule of 0.3.0. Reversed: an option does not fix a default |
| The cluster books a fill of a closed date under the first open one | Needs the closed date's IDs, whose release is the purpose of closing. Not built |
| Refuse the bookings of an undefined source | Adds a step to the quick start and a test to the fast path. The source that matters has sent nothing yet, so its date would still close. Not built |
| Require definitions that only `source finish` satisfies | Every schedule needs a daily statement. Most would pass `--finished-sources` for all sources at a fixed time, which protects less than the inference did. Not built |
| Require definitions only in new clusters | Upgraded ones keep the loss, and `eod` keeps two rules. Not built |
| Refuse `eod` without definitions | The extract is the urgent part, and does not depend on them |
| Require definitions, which may state `--in-date-order` | Chosen. The inference was a guess about the source; now it is the operator's statement, made once. The upgrade is the one command that `eod` prints |

- The first end of day used to close all earlier dates, although they were empty. That was the same loss for a source with a backlog from before the first booking, so they stay open too.
  I first printed no warning then, as nothing seemed held back. But history can be deleted only up to a closing, which two tests of `history delete` showed.
- A booking outside a definition's dates used to fall back on the inference. It now extends the dates.
- A statement can be false: a source left out of the definitions, or one wrongly declared to be in date order, still gets `date_closed`, as after `--confirm`.
