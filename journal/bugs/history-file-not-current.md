# `--history-file` missed a restore or rollback

A model tester of the HTTP API and the command line found both cases: a command that ended by a signal never wrote the file
(`http-python/history-file-not-saved-on-signal`), and one that ended late replaced a newer token
(`http-python/history-file-moves-backwards`).

**Cause.** The file was written once, in a `finally` block, after a comparison with the token read at the start.

**Fix.** `HistorySaver` writes before each result or batch is printed, every 200 ms, and in a shutdown hook. `HistoryFile` locks the
file, reads it again and keeps the higher token. It writes in place, because a rename would replace the locked file, and the shutdown
hook of `OutputFile` could delete the temporary file. An empty file now counts as new. Test: `HistoryFileTest`.

**Cost.** With the option, one `fsync` per printed batch. After SIGKILL the file may lack up to 200 ms of results that were not printed.
