# Files that do not state their signs

**Problem.** `ignored-columns.md` recognized sides by their values, and each review found another encoding: 0 and 1, a file
of sales that are all 2, digits under `ActionID`. Finnish words and the sign of a `Net Amount` passed too. Every sale was
then booked as a purchase.

| Option | Assessment |
| --- | --- |
| More encodings | The list has no end |
| Require a side column or an option always | Breaks the documented file of seven columns |
| Refuse columns with few distinct values | Misses a signed amount, and in a short file every column has few |
| Refuse every ignored column of a file without signs | Complete, but a purchase with a `note` would fail |
| The same, except for headers that are known to mean something else | Chosen |

A side column or one negative quantity shows how a file writes a sale, so its other columns need no judgment. Only a file
with neither is in doubt, and there an unknown header is now a refusal instead of a pass. The price is that a day with only
purchases can need `--ignore-column` or `--value side=buy`. A known label is still refused if all its values are single digits or
booleans, which covers headers such as `type_id`.

Positions and statements differ: most are long only, and have many columns. There an unknown header is refused only if
all its values are short codes. A short position under an unknown header and an unknown word therefore still passes, as do
sides in an unknown language under a header such as `Note`.

## An unavailable cluster

Fetching both whole tables first would give a missing quorum one place to appear, but a file of IDs does not need them.
`fetchReferenceData` loads what the headers call for, and a name in an ID column can still cause a later fetch. Both are
inside `tryResolveRows`, whose failure counts each row as unknown, also for a pipe.
