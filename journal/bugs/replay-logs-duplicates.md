# A few amendments made a replay log every duplicate

A model tester found this regression of `resend-overtakes-cancel.md`. A replay of 3 million fills with one rejected correction in
1,000 took 3 million log positions instead of 3,258, and delayed new fills.

**Cause.** `EarlyResultGuard` logged every repeat while any command of its connection other than a fill was undecided.

**Fix.** The duplicate of a fill without amendments can change only through an amendment that names that fill. `RecentAmendments` is a
filter of the fills that the leader's latest amendments name, and only its matches are logged. It covers all connections, because a
client's cancel may name another client's correction. It has two generations of 16,384 names; a lookup that is older than both is logged.

**Tests.** `SubmissionResultTest.resendAfterTheCancelOfAnotherFillIsNotLogged`, `resendReportsTheCancelOfItsCorrection`, `RecentAmendmentsTest`.

**Cost.** 1 MiB, and decoding each duplicate that follows an undecided amendment.
