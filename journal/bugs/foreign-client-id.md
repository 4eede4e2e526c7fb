# Another principal's client ID acknowledged unbooked fills

A model tester of the HTTP API found it: `http-python/foreign-client-id-drops-fills`. A reader submitted `AdvanceLogTime` under
a gateway's client ID and next numbers. The gateway's fills then received those retained results and were never logged.

**Cause.** Retained results and the attempt fence were keyed by the ID that the client stated.

**Fix.** The leader keys both by 64 bits of the SHA-256 of that ID, the principal's name and whether a learner forwarded the
session. Results that an older leader logged under the stated ID are still read. A booking never receives a retained success.
Including the learner's own name was not built: a site's client would lose its results when it changes learners.

**Test.** `SubmissionResultTest`.

**Cost.** One hash per connection, and no new format. A leader of 0.2.0 cannot find results under a bound ID, so the log has
such IDs only from `ClientCatalog.MIN_BOUND_ID_VERSION` on.
