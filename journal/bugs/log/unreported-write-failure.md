# A server's failed write restored a revoked key

Found by an independent model-run test of the key and archive fixes (keys4-3).

**Symptom.** Under `up`, SIGHUP went only to the server, which couldn't write its generated file. After its restart with an invalid
file of `--config`, the revoked key got 200.

**Cause.** `up` knew only of its own failed writes, so it took the generated file as current.

**Fix.** The server reports a failed write through an inherited descriptor, which needs no disk.

**Cost.** One descriptor per node in `up`. Such a server restarts only once the file of `--config` is valid.

**Test.** tests/cli/test_up_restarts.py.
