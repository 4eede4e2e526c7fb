# Stated dates and adjustments instead of inferred ones

**Problem.** 0.3.0 took the date of marks from file names, and decided from price moves of 0.2%, 1% and 20% whether a history was adjusted for a split.
Five known wrong answers remained: an undated old close became live, unreadable row dates were ignored, and two combinations of `--splits` mixed
units. Marks of any age gave the status `ok`.

## Marks

| Option | Outcome |
| --- | --- |
| Always require `--as-of` | Breaks the quick start for nothing: a first version replaces no other |
| `now` as the loader's clock | A retry has another time and gets `conflict` |
| `now` as the log time of the first load | Chosen. It is the old default, so the upgrade step is one option, and a repeat is a duplicate |

A date without a time becomes the time of that date closest to now. The same file therefore has another time tomorrow, so after a `conflict`
the loader repeats the command without one, which can only yield `duplicate` or `conflict`.

The age of marks is the date of the version's newest mark. The oldest would flag every illiquid instrument of an incremental version. Cut format 1 has no field
for it, so it travels in a title row of the splits file, which the previous release skips. The replicas answer from the 16 versions in memory; the
stored commit of an older one has no time if it was loaded as of now.

**A wrong guess:** that a 0.3.0 replica answers an unknown table with `malformed_request`. It closes the connection, so `cut create` and `eod` timed out
against it; only a run against the release showed that. Asking for the active version first waits up to 3 s for a paused voter in every report. The dates
and the defined sources therefore follow the summary in its answer, whose readers ignore further bytes.

## Splits

One function, `UnitConverter.computeFactor`, replaces five paths: a price has a split if its date is on or after the ex-date or the vendor adjusted it, the
quantities have it if it is applied, and the factor is the product over the splits in which the two differ. Splits booked after the cut had been a separate list
that "put prices in doubt". They are now ordinary entries that are not applied, so those reports have figures.

Two lists can describe one split or two: a rebooking after the cut, or a file with another ex-date than the booking. 0.3.0 counted entries to decide. The
instrument is now incomplete until its rows state `applied` or `later`.

**One threshold stays.** Without a cluster nothing lists the splits after a cut. Requiring a statement from every offline report with absolute changes would
burden all futures books, and dropping the check would turn an unlisted 2-for-1 split into a 50% loss. It only refuses, and never converts.
A first version compared the mark with the last price alone, and refused three existing tests whose marks were unrelated to the history. It now also needs
the mark near the previous price.

**Removed without replacement:** dropping the last row when the marks were closer to the previous one. It guarded against a split on the cut's date, which is now converted.

## Splits after the cut

Removing the votes on marks left two inputs with a figure that could be wrong, and one was already a known issue.

| Input | Why it could be wrong | Now |
| --- | --- | --- |
| Absolute changes at half the mark, with the cluster's list | The list has only the booked splits, and the vendor may have adjusted for another | Incomplete until the adjustment is stated, if the file has a row after the cut. Without that condition, a crash of the share lost its figures |
| Offline, a close of the cut's date 12.5% below the mark | The cut can precede that date's split | Incomplete unless the marks have that date. No threshold decides it |
| Offline, absolute changes of a share in a file that ends before the cut | It may have been downloaded after a later split | Incomplete until the adjustment is stated |

Dropping the row of the cut's date would have given other figures offline than with a cluster. Asking for the statement for every contract would refuse futures, which do not split.
