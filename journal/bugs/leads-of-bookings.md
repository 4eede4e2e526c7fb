# Leads of the testers of bookings and load

Model testers listed these as suspected wrong figures, without showing them.

| Lead | Outcome |
| --- | --- |
| A cancelled fill of a future date blocks splits | Reproduced and fixed: `split-scan.md` |
| A failing pending correction rejects its fill | Reproduced and fixed: `amendment-arrival-order.md` |
| An expiry leaves a position in its date's view | Reproduced and fixed: `trade-date-positions.md` |
| A second expiry delivers unconverted units | Reproduced and fixed: `split-units.md` |
| An amendment before the scanned range gives its descendants the wrong units | Reproduced and fixed: `split-units.md` |
| An amendment without changes does not prevent a retirement | Happens, and changes no figure: `amendment-arrival-order.md` |
| A deposed leader gives a duplicate an old reason | Reproduced and fixed: `isolated-leader-answers-retry.md` |

The other leads under load end in an error, a refusal or a null, and none suggests a wrong figure.
The null, `profit_since_eod` after a reversal, is fixed: `routine-events-stop-risk-reports.md`. The risk desk's leads are in `prices-newer-than-cut.md`.

A later check by another model compared the three testers' lists with the journal, and found no lead left. It ran the five cases in `suspected/` that these leads became, and the groups
`risk-desk` and `valuation`, on real processes: all 43 passed.
