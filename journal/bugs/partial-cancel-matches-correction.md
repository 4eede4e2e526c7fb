# A pending partial cancel removed the corrected fill

**Found by** the model that added quantities to cancels, by reasoning; then reproduced in `PendingAmendmentTest`. A cancel of 50
preceded its fill of 100 and stayed pending. The remedy, a correction to 50, made it match: the row had 0 instead of 50.

**Fix**, under version 3. A pending cancel may state a correction's new quantity only if it names that correction or was logged
after it. That is the result of the same amendments after their fill. Never comparing with a correction would ignore the
ordinary cancel of a corrected fill.

**A gap in the first fix.** A model tester of it loaded a file with the fill, the cancel and the correction twice. The rejection had left
the identity free, so the resent cancel followed the correction: 0 with exit status 0. The history now records the position of such a
rejection, and a resend counts from there. Accepting only a cancel that names the correction would refuse the venues that always name the fill.
The same tester saw that the members of a group have one position; their order in the group now decides.
Another showed the resend after a rejection for a different member of the group, so every rejection of such a cancel is recorded.

**Cost.** A full cancel that overtakes the correction, and names the fill, stays in `pending list` or is rejected until it is sent without a quantity.
