# A rejection leaves no state

**Problem.** A fill of 100, a partial cancel of 50 and the correction to 50 must leave 50, also when the file is loaded twice. Version 3 got that by recording
when each amendment was first sent, rejected attempts included. A rejection thus changed later results, and every sender had to log a placeholder for each row that it refused itself.

The resent partial cancel and a full cancel after the correction have the same bytes. Without state, one rule must serve both.

| Rule | Outcome |
| --- | --- |
| Accept both | The second load removes the fill silently |
| Order them by their IDs | Stateless, but a guess that fails for `C1` and `K1` |
| Compare a cancel once, with only the booking that it names | Leaves a cancel pending that names the fill and states the corrected account, which is not ambiguous |
| A corrected quantity counts only if the cancel names the prevailing correction | Chosen for version 4. Account and instrument may still be the current ones, and a pending cancel is still tried again |

**Cost.** Version 4 accepts only cancels that version 3 accepted. A full cancel that names the fill and states the corrected quantity is now rejected, so its sender must
state that its cancels are whole (`--whole-cancels`, `RuthvenIgnoredTags=32`). Fifteen tests of the attempt order now run under version 3. No code could be deleted:
logs of version 3 need `AttemptOrder`, and the retry needs `WaitingId`. `AliasRules` still records a rejected group's order, for the FIX recipes with tag 54.
