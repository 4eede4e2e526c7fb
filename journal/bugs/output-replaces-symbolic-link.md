# An output file replaced a symbolic link, and a revocation was lost

**Found by** a model tester of the HTTP API, as a lead. The model that followed it up found the revocation.

**Symptom.** On real processes, `cut create --output LINK` exited 0 and left the link's target stale. With `principals.conf` a link to the replicas'
registry, `credential revoke` exited 0 and that registry kept the principal. `/dev/stdout` is such a link too when it is redirected to a file; that was not run.

**Cause.** `OutputFile` renames a temporary file to the given path, and its check for a regular file followed links.

**Fix.** It refuses a link. Following it was rejected: `latest.cut` usually points to an archived cut, and `>> log` would lose the log. `CredentialStore` edits
the file that it has read, so it follows the link. Python's `Cut.write_file` had the same fault, also replaced pipes, made the firm's positions readable to
every user, and did not sync the directory. It now has the rules of `OutputFile`.

**Tests**, which failed before: `OutputFileTest.symbolicLinkIsNeitherReplacedNorFollowed`,
`CredentialCommandTest.revocationReachesARegistryBehindASymbolicLink`, and three in `test_cut.py`.

**Cost.** A script that writes to a link must name the target. Another user reads a Python cut file only below a set-group-ID directory.
