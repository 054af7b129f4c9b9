# An interrupted update of a generated file kept a revoked key

**Found by.** An independent model-run test of the operator's tools (upgrades2-1).

**Symptom.** Under `up`, a key was added while `server-0.source` could not be replaced. After its removal and SIGHUP, it still got 200.

**Cause.** The `.toml` file had the new keys, and its record of the source the old ones. The difference counted as an edit.

**Fix.** Each changed field leaves the record before the `.toml` file is written. A field without a record takes the source's value.

**Cost.** One more write per change.

**Test.** tests/cli/test_up_restarts.py.
