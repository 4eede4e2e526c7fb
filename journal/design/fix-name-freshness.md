# When the FIX gateway reloads names

The gateway reloaded symbols every 5 s. A symbol that moved to another instrument, as a front-month alias does at a roll,
booked to the old instrument until then, with the result `applied`.

| Option | Outcome |
| --- | --- |
| A shorter interval | Narrows the window and keeps it |
| Look up each batch's symbols | A lookup by name scans the whole table on the replica |
| Put the symbol in the fill, for the state machine to check | Exact, but it enlarges every fill and needs a new command layout |
| Keep the position of the last definition in the state | Changes the checkpoint, so it would not work under version 1 |
| Each replica answers with the position at which it first observed its current tables | Chosen |

The tables are immutable objects, so the check is two reference comparisons. State is a function of the position, so equal
answers from different replicas mean equal tables, and a failover costs one needless reload. The gateway makes this
linearizable read once per batch. A definition that is concurrent with the batch may go either way.

Replicas of 0.1.0 do not know that query, and at first kept the 5 s window. The gateway now reads both tables for each batch
there. Batches grow to cover the delay, and the cost ends with the upgrade.

## Currency pairs

Checking field meanings against FIX's documentation showed that Currency (15) is the dealt currency in foreign exchange:
`55=EUR/USD|54=1|15=USD|32=1400000` buys dollars, and so sells about a million euros. The check against the instrument's
currency accepted exactly that report, as a purchase of 1.4 million euros, and refused the correct `15=EUR`. A pair now needs
its first currency. The other report stays unbooked, because dividing by the price is rarely exact.
