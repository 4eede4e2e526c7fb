# Python's last attempt hid why a replica had failed

Found by `test_refuses_a_revoked_replica` in a CI run on a busy machine. The client refused the revoked certificate for 5 s, but its last attempt had only milliseconds left, and that
timeout replaced the cause in the error. A timeout of a shortened attempt now keeps the replica's earlier failure. The test that found it is unchanged.

Test: `test_attempt_that_the_deadline_ends_hides_no_earlier_cause`. The fix has no cost.
