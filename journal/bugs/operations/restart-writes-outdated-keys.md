# A restart under `up` wrote a revoked key back

Found by an independent model-run test of the operator's tools (tools3-3).

**Symptom.** A reload's write failed, and a later SIGHUP to the server revoked its key. After a restart with an invalid file of
`--config`, that key got 200.

**Cause.** `up` repeated the failed write with the keys that it had last read.

**Fix.** It writes the generated file only after it has read the file of `--config`.

**Cost.** While its generated file is outdated or missing, a server restarts only if the file of `--config` is valid.

**Test.** tests/cli/test_up_restarts.py.
