# What the declarations removed, and what the loaders read

Column mappings, dated prices and logged ID recipes were to make `csv`, `fix-gateway` and `risk` smaller than in 0.3.0. They did so for `csv` and
barely for `risk`, once new features are counted apart. They did not for `fix-gateway`.

## Lines

Lines of main Java source, at 4d49d120 and at 9f9d8f1c. Each commit's net change is given to its main subject.

| | `csv` | `fix-gateway` | `risk` |
| --- | --- | --- | --- |
| 0.3.0 | 4,892 | 5,635 | 3,448 |
| Declarations instead of guesses | -339 | +130 | -57 |
| **Without new features** | **4,553** | **5,765** | **3,391** |
| JSON fills, moved from `http`; tables and marks for Python and HTTP | +865 | | |
| Attributes | +23 | | +217 |
| Risk by slice | | | +2,549 |
| Parquet price histories | | | +446 |
| Lookups of names, and the rest | +128 | +140 | +109 |
| Now | 5,569 | 5,905 | 6,712 |

- `csv` lost twelve classes of 1,305 lines. The mappings and their draft took about 950, which the second row includes.
- `fix-gateway` lost `UpgradeGuard` and `UnbookedRepeats`, and gained the recipe, its cache and `DateFinisher`. The estimate had also counted `OriginalResolver` and `IdentityGuard`.
  They stay, because a session of an upgraded cluster keeps the recipe `17,54`, and must still cancel its earlier fills.
- `risk` lost `PriceSteps`. The splits file stays, because a cut of format 1 has no section for it.

## What still looks at values

I read the three modules again for code that infers. Each remaining case was kept.

| Code | What it decides | Why it stays |
| --- | --- | --- |
| Separator, decimal separator and date order | The one reading that every value allows; otherwise it refuses | A file with known columns must need no option |
| `Type` or `Action` as the side, if the first value is a word such as `Buy` | The column; every later value must be a side too | Removing it refuses files that 0.3.0 read |
| `RowStructure`, `TitleRows`, `SynonymCheck`, `FillColumns`, unread currencies | A refusal, or skipping a total with a message | Without them, a shifted field or a contradicting column is booked |
| `RepeatCheck` | A report stays unbooked | It shows that the stated recipe is wrong for the venue |
| The 20% threshold in `ScenarioSet` | A refusal | [declared-prices.md](declared-prices.md) |

## Files as people save them

Fifteen small files covered every loader, `reconcile`, price histories and models. A generator wrote 918 variants, each with one change: separators, line ends,
titles, letter case, spellings of dates and numbers, and damage. A variant of a file of bookings was loaded after the original, so any misread field gives `conflict` or `applied`.

| The variant should give | Same result | Refused, with the cause | Other result |
| --- | --- | --- | --- |
| The same result | 330 | 14 | 0 |
| The same result or a message | 219 | 61 | 2 |

The other 292 change the contents on purpose. No variant was misread:

- Eight of the 14 are an extra column with a value in a file of bookings, which needs a mapping. The other six derive from a file with an undefined symbol or currency.
- The 61 are spreadsheet serial dates, full-width characters, a row of units, a Markdown fence, `USD.`, IDs such as `1001.0`, a dollar sign on a price in euros, undefined symbols, and a total below marks or instruments.
- The two other results are desks spelled `equities.` and in full-width letters, which are other names.

The same variants ran against 0.3.0. Two refusals are new, each with an upgrade step: the extra column, and serial dates in a file of marks beside `--as-of`, which 0.3.0 ignored.

## Thirty FIX connections

`benchmarks/fix-gateway` with 30 sessions at b825009c, on 32 idle cores: 269,549, 272,778 and 273,197 reports/s, against the target of 250,000. The slowest gateway had 10,900 to 11,000.
