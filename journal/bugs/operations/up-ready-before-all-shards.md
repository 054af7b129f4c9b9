# `up` was ready before every shard had loaded

Found by the black-box check of the interface in .ci/run.

**Symptom.** After a restart on a busy machine, one user's read got 200, and the next user's got 503: no replica of shard 1
answered.

**Cause.** `up` waited only for `/healthz`, and servers load their shards at different speeds.

**Fix.** If a version is published, `up` also waits for every server's `/readyz`.

**Cost.** Up to 10 s more at a restart, if the version can't be served.

**Test.** That check's restart step. The fault depends on timing, and has no deterministic test.
