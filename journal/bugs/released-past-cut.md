# A past cut that was released and requested again stayed unconfirmed

A model tester of streams found it (`streams/released-past-cut-never-confirms`).

**Cause.** `ChecksumAudit` drops the report of a released cut. The render stayed cached, so nothing rebuilt or reported it again.

**Fix.** The sweep of `CutService` reports every rendered, unconfirmed cut; the audit ignores a report that it already has.
Test: `CutServiceTest.reportsACachedCutAgainWhileItIsUnconfirmed`. Such a cut takes up to 500 ms longer.
