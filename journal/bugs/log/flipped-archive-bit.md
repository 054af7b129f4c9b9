# One flipped bit in the archive removed all history

**Found by.** An independent model-run test of damaged disks (damage-4), from journal-3.

**Symptom.** The status had no problem. Later, versions had 50 of 12,000 events, backups failed, and a deleted user
stayed in an intact bundle.

**Cause.** The listing compared only sizes. A reread dropped a failed round and all older ones, and the erasure cursor
never passed a failing bundle.

**Fix.** Storage nodes verify the archive's segments in the background. An overdue reread repeats a failed round without
the damaged blocks, continues with older rounds, and still says `history_complete: false`. An erasure pass skips a
damaged segment and is then repeated instead of completed. The segment can be given up as in damage-3.

**Cost.** The archive is read once a day at 2 MB/s, or faster if a pass would exceed 30 days. The erasure state has
format version 2.

**Test.** tests/archive/test_archive_damage.py and tests/controller/test_lost_segments.py.

**Rerun.** The damage was reported, the intact bundle was erased, and the graph had 11,580 events instead of 50. The
original check expects the damaged block's events too, so it still fails.

**Independent check** by a model that did not write the fix. The script is wrong, because no copy of the damaged block exists.
The tests were as strict for erasure, but not for the graph: a fake log stood between the archive and the build.
tests/archive/test_damaged_archive_cluster.py now requires the exact event count of a real cluster's version. It also showed that a
retraction without later events stays unpublished, with a problem in the status, until an event arrives or the block is given up.
