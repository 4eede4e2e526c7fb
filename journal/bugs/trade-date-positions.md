# The positions by trade date were ones that the firm never held

**Found by** model testers of bookings and risk.

**Cause.** An amendment negated the chain's live contents under its own date, and a split or expiry changed the live row
under its own date, although later-dated bookings had made those.

**Fix**, under version 3. `ChainTimeline` keeps a chain's contents per date, and an amendment records the difference under
each date. A split, an expiry and their reversal change a later-dated quantity under that date, as a continuation of
the later booking, so no reader of the history changes. A split is reversed only under its ex-date: otherwise the dates
in between keep the new units while their late fills are no longer converted.

**Tests.** `ArrivalOrderTest` permutes fills, amendments, an opening, splits and reversals over three dates against a naive
model. `TradeDateRulesTest` has the expiries.

**Cost.** An expiry of an instrument with later-dated bookings scans their history, within the limit of a split. A fill's
amendments may span 16 trade dates.
