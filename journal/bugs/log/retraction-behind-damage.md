# A damaged block kept a retraction unpublished

Found by a model-run review of damage-4's tests (storage2-1).

**Symptom.** With a damaged block in the archive, retracted events were served until a new event arrived or the block was
given up.

**Cause.** Only new events let an overdue build publish without the unreadable blocks.

**Fix.** A retraction that changes the published graph does too.

**Cost.** That version lacks the unreadable events, and has `history_complete: false`.

**Test.** tests/archive/test_damaged_archive_cluster.py.
