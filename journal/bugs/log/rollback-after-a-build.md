# A rollback that timed out undid its client's next build

Report ID: ordering2-2.

**Found by.** A lead of an independent model-run test of the write path, reproduced with a paused controller.

**Symptom.** A rollback timed out, and the same client's `build` then succeeded. The cluster ended on the previous graph in 1 of 4 trials
that paused the controller just after a publication, and in 0 of 4 that paused an idle one.

**Cause.** After a publication, the controller counted every build request as fulfilled unless there were newer events. It then applied
the pending rollback.

**Fix.** A graph with a pending rollback fulfills no further request, so a new build follows the rollback.

A rollback that was saved before its call failed is still applied, like any write without an acknowledgement. It only precedes
the client's next command.

**Cost.** One more read of etcd per build.

**Test.** tests/controller/test_build_after_rollback.py.
