# The status page

## Problem

The page looked healthy during `disk_full`. Its numeric input turned `macro2` into account 2. A restart charted the replay
as fills. Each refresh replaced every node, which lost the selection and any click in progress.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Keeping the selection | Pause while something is selected; a rendering library; patch the nodes | Patching by row key, in 20 lines. A pause shows old data as current, and a library needs a build step |
| A failed refresh | Clear the section; keep it | Keep it, dimmed and dated, but withdraw the headline. A timer does that after 2.5 s, because a request to a hung replica fails only after 10 s |
| Symbols and currencies | Add them to `/v1/positions`; a new endpoint | `/v1/account`. The lookup scans the instruments, which a gateway's read should not pay for |
| `/ready` during `disk_full` | 503; 200 with the reason | 200. A load balancer would otherwise remove every replica, although reads and cuts work |
| The browser test | `--dump-dom`; Selenium; WebDriver over the JDK's HTTP client | The last. A dump cannot type or select, and the test needs only a few commands |

## Faults that a large cluster showed

| Fault | Cause | Change |
| --- | --- | --- |
| While a peer was paused, the headline flipped to "This replica gives no status" | The status waits up to 2 s for each peer, and the page polled 1 s later, which exceeded its limit of 2.5 s | The status may be 7 s old. `/health`, which waits for nobody, keeps the limit of 2.5 s |
| Only the leader's page had latency, and rejections were nowhere | Only the leader decides results, and a browser cannot ask another origin with its credential | A follower asks the leader for its samples, with a request of its own |
| A stopped source was an unmarked row among 1,000 | One row for each source and date, by ID | One row for each source, by its last position. It is marked relative to the newest fill of any source, so that a closed market marks none |
