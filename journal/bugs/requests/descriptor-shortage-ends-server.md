# A brief lack of file descriptors ended a server

Found by an independent model-run test of the core under faults (core6-1).

**Symptom.** While `prlimit` kept a server's main process from opening files, it exited with `Too many open files: '/proc/meminfo'`.

**Cause.** Each sample of the available memory opens files, and an `OSError` there ended the node. The standby's timer had the same
call, and would have stopped without releasing the standby.

**Fix.** A failed sample keeps the previous one, less the reservations since. The standby is released.

**Cost.** None.

**Test.** tests/server/test_descriptor_shortage.py. On a cluster, a server outlasted 12 s without descriptors, and then loaded a new version.
