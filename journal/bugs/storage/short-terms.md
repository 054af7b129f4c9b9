# Nothing was merged or erased with short leader terms

**Found by.** An independent model-run test of damaged disks (damage-8).

**Symptom.** With a new leader every 45 s, 0 merges ran in 315 s.

**Cause.** A segment's age was counted in one leader's passes. The first build's delay and an idle epoch's timeout had
the same fault.

**Fix.** Merges and the first build are also due by the segments' acknowledgement times. An epoch whose uncommitted file
has been listed for 15 s is ended, instead of after 180 s. That timeout also restarted with each leader, so a file in a
leader's first listing now gets 2 s: its second pass ends the epoch, and any later pass deletes the file.

**Cost.** A commit that is over 15 s late is rejected and repeated, as is one that spans a leader's first two passes.
Some term must last for two passes, about 5 s.

**Test.** tests/log/test_maintenance_progress.py. With three terms of 12 s, a killed writer's file stayed before the
second change, and was deleted in the first term after it.
