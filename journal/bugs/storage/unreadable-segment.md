# One unreadable segment stopped builds, backups and restarts

**Found by.** An independent model-run test of damaged disks (damage-3), from journal-10.

**Symptom.** With 10 events unreadable, all builds, backups, exports and merges failed, a restarted server answered 503,
and `recover` refused.

**Cause.** Only the recovery of a lost quorum could drop a segment.

**Fix.** The controller suspects the segments that a storage node can't restore or a failed merge names, has every
answering node verify them, and reports those without an intact copy. Merges and erasure continue around them. `coengage
recover --without-segment` has such a segment merged from the blocks that any copy has intact, and records the rest as a
loss. A block is dropped only if every storage node answers that it lacks it.

**Cost.** Readers of the segment still fail until the operator decides. The log's status has format version 2.

**Test.** tests/log/test_unreadable_segments.py, and tests/api/test_segment_give_up.py on a whole cluster.

**Rerun.** The original case still fails, because it gives nothing up. With that command added, 3 of 3 builds, the
backup, the export and the restarted server worked.

**Independent check** by a model that did not write the fix. The script is wrong for this fix, because nothing may be given up
without the operator. The cluster test is stricter: the script passes with one successful build, and the test also requires the report,
the lost count, a backup, an export and a restarted server.

## A server no longer waits

A restarted server still answered 503 until the operator acted, even if the segment was only in its pool window. Its tail now omits the
event blocks that every storage node reports as not intact. A merge gives the same answers, so the catalog must list the segment before and after.
If the segment may hold an event after the version's cut, or of the last 60 s, the server counts as lagging: it passes reads to a current replica,
or flags them. An event after the cut keeps the flag until the next version, also once a copy is back. Hides, deletions and retractions are never omitted.
`test_server_starts_without_damaged_events` in tests/log/test_unreadable_segments.py has the three cases.
