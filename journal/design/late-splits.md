# Splits that arrive out of order

## Problem

Release 0.1.0 multiplied whatever a row held at the split's log position, and the manual told users to book the split
between the last fill in the old units and the first in the new ones. Nobody controls that order. With 1,000 held, a
1-for-10 split and then a resent fill of 500 from the day before gave 600 instead of 150. The reverse order is as wrong:
a split booked after the open also divides that morning's fills.

## A booking that arrives after the split

| Option | Result |
| --- | --- |
| Refuse it | Safe, but each late fill becomes a manual adjustment. |
| Convert its quantity | The cut is right, but the extract of the fill's own date then mixes units. |
| Record the fill unchanged, and the difference as a further entry of the split | Chosen. Each date is in its own units, and the fill record keeps its layout. |

The first draft folded the difference into the booking's own change if that was dated after the ex-date, as a pending
cancel can be. A reversal of the split could not have found that part, so every conversion is now the split's own entry.

The fast path needs one comparison per fill: its date against the latest ex-date or opening date of any instrument. Only a
fill below that reads its instrument's date, which shares a word with the scales.

## A split that arrives after bookings of its ex-date

The split needs each row's quantity from before the ex-date. None of these options was timed; they were compared by cost.

| Option | Result |
| --- | --- |
| Refuse it | The split could then never be booked, and marks and price history would never be converted. |
| Keep each row's quantity at the start of its latest date | 8 more bytes per row and more work for every fill, and wrong with a night session. |
| The loader sums the history and sends the quantities | Races with late fills, and a command must fit a 4,000-byte record. |
| Keep each row's last trade date, and read the history only if one reaches the ex-date | Chosen. 2 bytes per row, which retirement needs too. |

The read runs on a worker, but later commands wait for it, so it is limited to 10 million positions. That is the one
remaining case in which a command's cost depends on other instruments' traffic. At 250,000 fills/s the limit is 40 seconds
of trading, so a firm of that size must book its splits before the open.

A cancel dated on the ex-date, of a fill from the day before, is in the old units. The read therefore follows each
amendment and reversal to its original instead of trusting the change's date.

## Upgrade

Version 1 checkpoints have no last dates, so a restarted replica and a running one would disagree on them. Activation
sets all of them to the latest date with a booking. Version 1 kept only the position of each instrument's latest action;
activation reads those records whose dates are open, because only these are certain to be on every replica.

## What the tests found

A digest of the history and checkpoints of 200 random logs, computed by 0.1.0, differed under version 1. Pending amendments
were now attached in date order. Results and positions were equal, but their link records were written in another order,
which would have made a mixed cluster's files differ. No model test could have seen that.

The first simulated upgrade after checkpoints began to be thinned out stopped a replica for divergence. The checkpoint
that follows the activation had been dropped as redundant, so a rebuilt cut replayed across the activation, lacked the
imported splits, and converted its marks differently. That checkpoint is now kept.
