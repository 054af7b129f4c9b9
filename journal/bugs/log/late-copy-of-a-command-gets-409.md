# A late copy of a successful command got 409

Found by an independent model-run test of the write path (writes4-2), from a limit in the journal of writes3-3.

**Symptom.** A command got 200, and a copy with its write ID got 409: `discard` after a build, `publish` after a rollback, and a rollback
after two builds.

**Cause.** Each copy inferred the outcome from the current and the previous version.

**Fix.** A server stores a successful response beside the write ID before it replies. A copy returns that instead of 409.

**Cost.** One etcd write per such command. If that fails, or the server ends first, the copy still gets 409. It never applies twice.

**Test.** `test_copies_of_a_rollback_return_one_version` in tests/server/test_write_order.py.
