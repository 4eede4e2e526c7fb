# HTTP rejected unknown names outside the log

Model testers of the HTTP API and of exactly-once delivery found it. A rejected fill applied later
(`http-python/rejected-name-applies-later`, `exactly-once/http-retry-applies-rejected-name`), and a booked fill's retry was
rejected after a rename (`exactly-once/retry-after-symbol-change`, `http-python/retry-after-rename-rejected`).

**Cause.** `FillEndpoint` decided validity itself, before the date and the identity, and consumed no sequence number.

**Fix.** It submits a fill with the same identity and quantity zero, which no version applies. A reserved ID alone would not do,
because a user may define any ID. If the identity is booked, the result is `unknown` with its position. `HttpApiTest` has both cases.

**Cost.** Such a rejection takes a log position, and the history shows its placeholder.

**Still open.** A name that has moved to another ID gives `conflict`, and `load fills` still rejects unknown names itself.
