# A damaged block kept a deletion unpublished

Found by a model-run review of the fix of storage2-1 (archive3-3).

**Symptom.** While builds had to reread a damaged block, each build after a deletion failed until a new event arrived.

**Cause.** Only new events and retractions let an overdue build publish without the unreadable blocks.

**Fix.** A deletion does too, if all intact blocks are readable. During an outage it still waits, because servers already apply it.

**Cost.** That version lacks the damaged events, and has `history_complete: false`.

**Test.** tests/controller/test_lost_segments.py, and on a real cluster tests/archive/test_damaged_archive_cluster.py.
