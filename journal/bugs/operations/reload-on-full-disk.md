# Under `up`, a full disk kept a revoked key valid

**Found by.** An independent model-run test of the operator's tools (tools2-4).

**Symptom.** After SIGHUP, the old key got 200 and the new one 401.

**Cause.** A server took the new keys only through its generated file, which it couldn't write.

**Fix.** The server applies the keys whether or not that write succeeds. `up` keeps them, and writes them before a restart.

**Cost.** After such a reload, a server that exits stays down until the disk has space. See also upgrades2-2.

**Test.** tests/cli/test_up_restarts.py.
