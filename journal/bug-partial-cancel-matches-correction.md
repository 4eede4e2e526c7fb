# A pending partial cancel removed the corrected fill

**Found by** the model that added quantities to cancels, by reasoning; then reproduced in `PendingAmendmentTest`. A cancel of 50
preceded its fill of 100 and stayed pending. The remedy, a correction to 50, made it match: the row had 0 instead of 50.

**Fix**, under version 3. A pending cancel may state a correction's new quantity only if it names that correction or was logged
after it. That is the result of the same amendments after their fill. Never comparing with a correction would ignore the
ordinary cancel of a corrected fill.

**Cost.** A full cancel that overtakes both its fill and the correction, and names the fill, stays in `pending list`.
