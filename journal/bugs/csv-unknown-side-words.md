# Sides in an unknown language were booked as purchases

Found by a model reviewer of the journal: `../design/unsigned-files.md` admitted it.

## Symptom

A file without a negative quantity and with `Osto` and `Myynti` under `Note` booked every row as a purchase, with exit status 0.
Short positions under an unknown header loaded as long.

## Cause

`SideCheck` accepted any words under a free-text header, and in positions any words longer than a code.

## Fix

It now looks at the column's distribution instead of its vocabulary. A side column has a single word in every row, and at most two
different ones; a note is sparse, varied or longer. In fills one word suffices, because a file can have only sales. In positions two are
needed, because a constant column is common there and a book of only short positions is not.

Refusing every free-text column of an unsigned file is the only complete rule. It was rejected again, because it refuses each purchase with a
note. Sides inside sentences of an unknown language, in a file without any sign, cannot be told from notes.

## Tests

The row with `Myynti` in `BrokerFileTest.refusesWhatItCouldMisread`, and `refusesSignsInAnUnreadColumn`. Both failed before the fix.

## Cost

One more pass, up to the first empty or third distinct value, over each such column of an unsigned file. A false refusal needs `--value side=buy`.
