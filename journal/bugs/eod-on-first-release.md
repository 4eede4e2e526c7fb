# `eod` failed while the leader ran release 0.1.0

**Found by** a model tester of rolling upgrades: "protocol version 1 has no query EXPIRIES", after the closing and before the manifest.

**Fix.** `eod` skips the retirements under state machine version 1, which has none. It costs one status request.

**Test.** The tester's script against a replica of that release. The project has no test, because current replicas answer the query under version 1 too.
