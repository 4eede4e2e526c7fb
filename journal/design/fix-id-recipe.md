# The FIX ID recipe in the log

**Problem.** The default ID was ExecID and Side. One execution could have four IDs, and two orders' fills one. `AliasCheck` repaired both in the state
machine, which took every FIX fill off the fast path and still confused fills that had no recorded order.

| Option | Outcome |
| --- | --- |
| ExecID and direction, with the order as contents | IDs stay short, but a fill needs a new field and record, and the second order's fill is still unbooked. Not built |
| ExecID and direction alone, as FIX promises | The second order's equal fill is lost |
| ExecID, direction and order | Chosen. Plain fills and cancels, no lookups, and both orders are booked. The price: an amendment with another OrderID stays pending, and another session's copy with another OrderID is a second fill, unless the venue is declared with `RuthvenIgnoredTags=37` |

`benchmarks/fix-gateway` with 30 sessions, three alternating runs on 32 idle cores, including the gateways' starts and stops:

| | Total reports/s | Slowest gateway |
| --- | --- | --- |
| `17,54` with `AliasCheck` | 138,000, 140,000, 134,000 | 4,900 to 5,100 |
| `17,direction,order` | 285,000, 268,000, 273,000 | 10,800 to 11,700 |

## Where the recipe changes

The plan was a recipe with a first date in `DefineSource`. A running gateway would not notice a new one, and plain fills carry nothing by which the cluster could refuse them.
So each gateway sends `BindIdRecipe` before its first booking of a date and reads the result: the first one wins, and nothing ever changes a date's recipe.
That costs two round trips per date, and needs no definition of the source.

- A backdated first report would have given its recipe to later dates with older bookings. The command therefore binds every booked date first.
- Binding at the first report would make a mistyped recipe permanent for that date. A recipe is bound only after a report has mapped under it.
- A gateway of 0.3.0 sends no such command. Its fills have an `AliasCheck`, which a date without aliases rejects.
- Upgraded sessions could have switched at the next date by themselves. A script that loads a venue's file under `ExecID:Side` would then double its fills,
  so they switch only when the setting is stated. `AliasRules` and `OriginalResolver` remain for them.
- Two UUIDs exceed an ID. Hashing the whole ID would lose the numeric order of sibling corrections, so only the order is hashed.

**Wrong guess.** I took a newly stated recipe for that of a session's unlogged bookings whenever its store recorded none. A session that began with the default
under version 3 then booked its fills again (`changedRecipeStartsAtANewDateAndEarlierFillsCanBeCancelled`).

**What the ID cannot show.** One order that sells long and short under one ExecID differs only in CumQty, which an amendment does not repeat. `RepeatCheck` finds
that among a session's last 4,096 fills, and also a copy that lacks its OrderID.

**Deleted.** The paths for state machine versions 1 and 2, and `UpgradeGuard`, which compared the venue's clock with the upgrade from 0.2.0.

## Finishing a date

A command for the operator would not know whether the session is connected. The gateway does, but a Logon or a report proves nothing: a venue sends its queue after
the Logon, with new sending times. An unsolicited Heartbeat in sequence shows an empty queue, so it finishes the dates before `RuthvenFinishTime`.

## New clusters

A new cluster still reached `17,54` in three ways: by the setting, by a gateway or store of 0.3.0, and under default settings if a file was loaded before the first report.
A log whose first command is a genesis of version 4 now rejects every recipe and group with aliases. That needs no new state.

**Wrong guess.** I first gave the loaded date the default recipe. An existing test loads `E1:5` and showed that this doubles such a file, as `17,54` had doubled one with
`E1:2:A`. Either guess is wrong for somebody, so the reports now stay unbooked until the recipe is stated.
