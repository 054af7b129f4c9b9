# An earlier write failure prevents a server's restart

Found by an independent model-run test of the fixes for copies and keys (copies5-5). It is open.

**Symptom.** A server failed to write its file on one SIGHUP, and wrote it on the next. After a crash, `up` didn't restart it until the file of `--config` was valid again.

**Cause.** The pipe of [keys4-3](keys4-3-unreported-write-failure.md) reports failures, but no later success.

**Fix.** None was tried.

**Test.** tests/cli/test_up_restarts.py, an expected failure.
