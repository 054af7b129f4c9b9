# `up` restores a revoked key if its source is no regular file

Found by an independent model-run test of the fixes for copies and keys (copies5-3). It is open.

**Symptom.** A server reloaded its keys, but [couldn't write its file](keys4-3-unreported-write-failure.md). It restarted while the path of
`--config` was a directory, and accepted the revoked key instead of the new one.

**Cause.** `up` skips such a source without an error, and then writes the keys that it last read.

**Fix.** None was tried. A skipped source would have to count as invalid while the generated file is outdated.

**Test.** tests/cli/test_up_restarts.py, an expected failure.
