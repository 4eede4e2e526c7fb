# A row applied after its predecessors had timed out

A model tester of the connectors found it (`connectors/row-applies-after-timeout`): row 71,609 applied directly after row 11,236.

**Cause.** A timeout ended only the commands that were as old as the timeout, so younger ones were sent without them. The loader's thread,
blocked in `submit`, also sent one more row as soon as the timeout freed capacity.

**Fix.** A timeout ends every pending command. The loader also calls `stopAtFirstTimeout`, after which the client sends nothing. Checking
a flag again in the loader would leave a race, because the event loop drains its queue before it calls the listeners.

**Tests.** `SubmissionTest.timeoutAbandonsTheLaterCommandsToo`, `stoppedClientSendsNoCommandAfterATimeout`.
`lateResultOfTimedOutCommandCountsAsProgress` now submits its second command after the first has timed out.

**Cost.** After 30 s without any progress, a command that was submitted a moment ago is unknown too.
