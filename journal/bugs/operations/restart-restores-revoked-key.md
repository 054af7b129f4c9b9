# A restart under `up` restored a revoked key

**Found by.** An independent model-run test of the operator's tools (upgrades2-2).

**Symptom.** SIGHUP went directly to a server, which then refused the key. After a restart, the key got 200 if the disk had been full
during the reload, or the generated file had been deleted.

**Cause.** `up` read the file of `--config` only at its start and on its own SIGHUP.

**Fix.** It also reads that file before each start of a server.

**Cost.** As under `coengage node`, a restart applies edited keys without a signal. While the file of `--config` is invalid, a restart
uses the last keys that reached `up` or the generated file.

**Test.** tests/cli/test_up_restarts.py.
