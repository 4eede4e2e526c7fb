# An early cancel of one leg removed half a spread

A model tester of the FIX gateway sent a cancel with the first of two legs before its spread. The cluster attaches each pending leg on its own.

**Fix.** An amendment of an unknown group waits in the gateway's store. Once the group is booked, the gateway compares the leg counts and submits it, all or none.

**Failed attempt.** At first nothing was logged meanwhile. A second model tester showed that a waiting partial cancel then counted as later than the
correction to the remaining quantity, and removed the spread. The gateway now submits it with a repeated leg: the cluster rejects that, and records its position.

That attempt also settles a lead: the correction of a spread of a closed date was told to wait for its original, and now has the cluster's reason.

**Tests.** `earlyAmendmentOfSomeLegsIsNotLogged`, `partialCancelThatWaitsForItsGroupDoesNotMatchALaterCorrection` and `correctionOfAGroupOfAClosedDateSaysSo` in `ReportBookerTest`.

**Cost.** Cuts show the spread for up to 5 s before its early cancel. Each amendment of a group ends a batch. A full cancel that overtakes a waiting correction needs `--replay`.
