# `eod` pinned a cut that nobody could download

**Cause.** An end-of-day cut has format 1, which holds 29,000 parts. Above that the pin was logged and confirmed, and only the
download failed. No date closed, since that follows the download, but the pin kept its checkpoint and every later run failed on it.

**Fix.** The leader counts the parts when it admits a pin, and rejects it with `cut_too_large` without logging it. It leaves 100
parts for the commands in flight. A repeated pin is still answered, so a job from before the growth can finish.

| Option | Verdict |
| --- | --- |
| A check in the `eod` job | No query returns the row count, and released jobs and other clients would bypass it |
| A rule of the state machine | Exact, but inactive until version 4, and its test would need 58 million accounts or a logged limit |
| A `Failure` with the counts in its text | My first version. The client turns it into `unknown` for the whole frame and drops the text |
| **An early result at admission** | Chosen |

**Later.** The job now [pins such a book in format 2](../design/end-of-day-by-slice.md). A past cut is not checked before it is logged,
because the size at its position is known only after the rebuild. It pins and closes nothing, and its download is refused with the counts.
