# `up` restores a revoked key if its source is no regular file

Found by an independent model-run test of the fixes for copies and keys (copies5-3).

**Symptom.** A server reloaded its keys, but [couldn't write its file](../log/unreported-write-failure.md). It restarted while the path of
`--config` was a directory, and accepted the revoked key instead of the new one.

**Cause.** `up` skips such a source without an error, and then writes the keys that it last read.

**Fix.** Such a source counts as invalid, and without a valid source `up` never writes the server's file.

**Cost.** If `--config` is a pipe, a server whose generated file was deleted restarts only with `up` itself.

**Test.** `test_restart_without_a_regular_source_file_does_not_restore_a_revoked_key` in tests/cli/test_up_restarts.py.
