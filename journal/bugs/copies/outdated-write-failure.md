# An earlier write failure prevents a server's restart

Found by an independent model-run test of the fixes for copies and keys (copies5-5).

**Symptom.** A server failed to write its file on one SIGHUP, and wrote it on the next. After a crash, `up` didn't restart it until the file of `--config` was valid again.

**Cause.** The pipe of [keys4-3](../log/unreported-write-failure.md) reports failures, but no later success.

**Fix.** An eventfd replaces the pipe: the server sets it after a failure, and clears it after a success. A failed write of `up` counts
only while the file lacks its keys. Reporting successes through the pipe was rejected, because they could fill it and hide a failure.

**Cost.** None.

**Test.** `test_restart_after_the_servers_successful_retry_needs_no_valid_source` in tests/cli/test_up_restarts.py.
