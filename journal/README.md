# Journal

Why Ruthven is built as it is. An entry has the problem, every option with its figures, the choice, and the wrong guesses.
It describes the code of its time; `docs/` describes today's.

| Directory | One file for each |
| --- | --- |
| [design/](design) | Design decision or measurement |
| [bugs/](bugs) | Bug that taught something: its cause, its fix, and why no test had found it |

To list every entry with its title:

    grep -m1 '^# ' journal/design/*.md journal/bugs/*.md

A new entry needs only a file that is named after its subject and starts with its title.

## Where to start

| Subject | Entries |
| --- | --- |
| Replication | [consensus-core](design/consensus-core.md), [recovery-model](design/recovery-model.md), [failure-detection](design/failure-detection.md), [failover](design/failover.md), [state-transfer](design/state-transfer.md), [learners](design/learners.md) |
| The path of a fill | [admission](design/admission.md), [apply-pipeline](design/apply-pipeline.md), [deduplication](design/deduplication.md), [session-copies](design/session-copies.md), [log-storage](design/log-storage.md), [transport](design/transport.md) |
| Cuts | [cut-design](design/cut-design.md), [cut-encoding](design/cut-encoding.md), [old-cuts](design/old-cuts.md), [remote-cuts](design/remote-cuts.md), [live-book](design/live-book.md) |
| Shard servers | [sharding](design/sharding.md), [slice-durability](design/slice-durability.md), [watches-and-deferral](design/watches-and-deferral.md), [snapshots](design/snapshots.md), [clearing-size](design/clearing-size.md), [clearing-traffic](design/clearing-traffic.md) |
| Bookings | [corrections](design/corrections.md), [corporate-actions](design/corporate-actions.md), [staged-plans](design/staged-plans.md), [closing-dates](design/closing-dates.md), [end-of-day](design/end-of-day.md) |
| Input | [csv-loading](design/csv-loading.md), [fix-gateway](design/fix-gateway.md), [dated-marks](design/dated-marks.md), [python-writes](design/python-writes.md), [packages-and-ci](design/packages-and-ci.md) |
| Limits | [saturation](design/saturation.md), [highest-rate](design/highest-rate.md), [large-books](design/large-books.md), [memory-budgets](design/memory-budgets.md) |
| Testing | [simulator](design/simulator.md), [fault-checks](design/fault-checks.md), [mutations](design/mutations.md), [benchmark-method](design/benchmark-method.md) |
