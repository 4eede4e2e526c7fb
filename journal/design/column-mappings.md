# Declared columns instead of guessed ones

**Problem.** 0.3.0 decided from word lists whether an unread column changed a booking. Eleven classes grew with each reported file, and
still booked `Warrant`, `pence` and `Test Trade`. They also refused ordinary files: a fill of an order with a pending cancel, a warrant with a
strike, and any statement with a column of two words. The set of harmful values is open, so no list converges.

## Options

| Option | Outcome |
| --- | --- |
| Longer lists | Tried throughout 0.3.0. Each addition refused another ordinary file |
| A list of harmless headers (`Note`, `Venue`, `Fee`) | Rejected on paper: `Remark=Test Trade` is under such a header |
| Refuse every unread column, with only `--ignore-column` | Safe on the first day. `Product` is then ignored for good, and the first `Warrant` is booked |
| A mapping with `allow` lists | Chosen. The user states once which values are ordinary, and a new one is refused |

The mapping is CSV with one rule per row, not JSON or properties. The existing reader then gives it line numbers in errors and every spreadsheet
dialect, headers need no escaping, and the module gains no dependency. Options are the same rules, so there is one representation.

## Cost

User CPU time to check 3 million rows on three cores of a busy machine, three alternating runs, in seconds. The last row is invalid, so nothing is sent.

| Columns | 0.3.0 | With mappings |
| --- | --- | --- |
| With `side` and `currency` | 7.5, 8.3, 7.3 | 9.0, 8.3, 8.2 |
| Also `execution_time` | 13.9, 14.9, 13.9 | 16.8, 18.7, 15.0 |

A side now allocates a string per row, because the cache of words is gone. The second row was measured while every time was tried against three patterns; one with a
colon now meets only one, which has not been timed.

## Decisions

- **Guesses remain only in the draft**, which a person reads. It must not restrict amounts and IDs, or the second file would be refused; it
  restricts words and integers of up to two digits. A first version drafted `allow` for an unread column of `Buy` and `Sell`, which would have
  booked every sale as a purchase if the review missed it. Such a column now gets `side` rules, with an empty meaning for unknown words.
- **An unread column without values needs no rule.** The check is per row and per value, so it costs one length test per unread column and no extra pass.
- **The refusal surveys up to 100,000 rows** with the structural checks, so an unclosed quotation mark is reported as that, not as a strange note.
- **Rows are selected after the structural checks.** A truncated last row lacks the selected value, and would otherwise vanish.
- **Reference data, marks and statements need no mapping.** Security masters have dozens of descriptive columns. The one costly omission is the
  currency, which defaults to USD, and currency codes are a closed list, so that check stays.
- **A wrong guess:** that a title is never split at a quoted separator. The generated damaged files found a data row above the header whose
  two stray quotation marks enclosed a tab. Only a comma inside a number or before a space now counts as text.
