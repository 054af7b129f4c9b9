# A deeply nested key ends the server and the supervision

Found by an independent model-run test of the fixes for copies and keys (copies5-4).

**Symptom.** With the key `log.retention.a.a...` of 1,200 components in the file of `--config`, a server exited on SIGHUP, and `up` no longer restarted it.

**Cause.** The validators of durations and of `node.bind_address` call `str` on the value. [keys4-4](../log/malformed-file-ends-server.md)
catches only the parser's RecursionError. `up` reads the same file in the thread that restarts nodes.

**Fix.** `parse_config` reports a RecursionError of any validator as an invalid configuration. With 23 extreme values for each
setting, no other exception escaped from it.

**Cost.** None.

**Test.** `test_deeply_nested_key_keeps_the_supervision` in tests/cli/test_up_restarts.py.
