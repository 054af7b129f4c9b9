# A sole etcd member answered before its sync

**Found by** a model-run review of the documented promises (X18). The manual admitted it, and no test had shown it.

**Cause.** With one member, etcd before 3.4.21 applies an entry and answers while it still writes that entry to its log
(etcd issue 14370). With strace delaying each write to the log by 0.3 s, and a kill right after the acknowledgement, 0.5.0 lost
the write in 5 of 5 runs. With the fix, it was lost in 0 of 5.

**Fix.** etcd syncs one batch of entries before it takes the next. With one storage node, the client therefore follows each
response that has a new revision with an empty write, and returns once that is applied in the same Raft term. Reads do so too,
so that no server acts on a version or offset that a crash could undo.

**Cost.** With one storage node, one more synced entry for each write, and for each process's first read after it. None with more nodes.

**Test.** `test_sole_member_has_logged_each_acknowledged_write`. No power cut was tested.
