# A paused server blocked the reloads and restarts of the others

Found by a model-run review of the lock on generated files (inputs6-1).

**Symptom.** Under `up`, a server was paused while it stored reloaded keys. Until it resumed, SIGHUP to `up` didn't reach the other server,
which kept its revoked key, and `up` didn't restart that server after a crash.

**Cause.** All servers shared the lock of [tools3-1](../operations/concurrent-key-updates.md), and `up` waited for it without a timeout.

**Fix.** Each server has its own lock, and `up` doesn't wait for it. It treats the file as outdated, and the server updates it after the signal.

**Cost.** None. A server still waits for `up` if that is paused within its update of this server's file.

**Test.** `test_server_that_is_paused_during_its_update_blocks_no_other_update` in tests/cli/test_up_restarts.py.
