# Versions fell across the processes that shared a client

Found by an independent model-run test of the clients and connectors (connectors4-1).

**Symptom.** Four forked processes called one `Client` in turn, without a fault. During a build and 12 rollbacks, 12 of 63,235 calls
returned a lower version than the call before.

**Cause.** Each process had its own copy of the highest version. A server answers a request with a low `min_version` without a lease,
so one that had not yet seen the commit answered from the old version.

**Fix.** That version is in shared memory. The same case then had 0 of 68,990.

**Cost.** 0.9 µs per read, and one page per client. There is no lock, so a process that is paused between two instructions
for 31 versions can lower the value until the next response.

**Test.** tests/api/test_client_liveness.py: `test_forked_processes_share_the_highest_version`.
