# `RuthvenTrustLogout=Y` without a schedule hid missed reports

Left open by the model that fixed [resets after a Logout](fix-reset-after-logout.md). Without `EndTime`, the Logout of a venue's restart has the same bytes as the day's last, so
reports created before the next reset were missing with no gap. The combination cannot be safe, and no release has the setting, so it is refused at the start.

**Tests.** `FixSessionTest.trustedLogoutNeedsASchedule`. The tests that used the combination now have a schedule, or ignore the gaps that the setting omits.

**Cost.** A session without a schedule has a gap at every reset.
