# A copy with its own archive deleted the original's checkpoint

Found by a model-run review of copied clusters (copies6-1).

**Symptom.** A copy got its own archive while the original was stopped, and deleted the checkpoint in the original's. That is a cache, so no event was lost.

**Cause.** The cleanup of a previous `log.archive` checked only its claim, and not whether the cluster is a copy.

**Fix.** It applies the same check as for the current archive.

**Cost.** One health request per storage node and pass, while a previous location has files. After a move with `cp`, the checkpoint stays until the old directories or the old archive are deleted.

**Test.** tests/archive/test_archive_claims.py. With `up`, the original's archive kept every file.
