# FIX ID settings that changed at the upgrade booked resends twice

Left open by the model that wrote [the guard for these settings](fix-identity-settings.md). Released stores do not record them.

**Fix.** At the first start on such a store, `UpgradeGuard` records the time of the source's last booking on each open date. A fill that was sent
before then, or that has PossResend, should be a duplicate. If its ID is not booked, it is unbooked until the operator confirms the settings. One booked resend confirms them for that run.

**Rejected without a trial.** A confirmation at every upgrade stops users who changed nothing. A search by contents needs a scan of the day's history, which a gateway may not read.
Lookups under likely old recipes miss the others.

**Wrong guess.** A booked resend does not confirm `RuthvenTradeDateZone`, as a model tester noted. Reports without tag 75 are now always checked.
Another showed that it does not confirm `RuthvenExecIdLength` for longer ExecIDs, and that only the reports which the old release left unbooked may skip the check.

**Still open.** A PossDup resend that the venue's clock does not place before the last booking, such as one from the same second, looks like a missed report.
A margin would leave reports unbooked in every upgrade at a busy venue. Test: `resendFromTheLastSecondBeforeAnUpgradeWithOtherIdSettingsIsNotBookedAgain`.

No exact rule exists. Take two runs with the same old store and the same resent report: in one the old gateway booked it under another recipe and crashed, in the other it missed it while
a second session of its source booked an equal quantity. Lookups under the new ID and the source's statistics are the same in both, and a gateway cannot list the booked IDs.
A refusal would therefore hit the missed reports of every upgrade on an open date, to guard a change that the released manual forbids.

**Tests.** `idSettingsCannotChangeTogetherWithTheUpgrade` and the three that follow it in `ReportBookerTest`.

**Cost.** On the upgrade's open dates, a new fill with PossResend can need a confirmation and a replay. A run against a real replica of 0.1.0 showed that the
first version of this fix could not start there, because that release disconnects at the query for sources.
