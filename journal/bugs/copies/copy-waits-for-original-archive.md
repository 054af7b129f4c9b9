# A copy with its own archive never finished a deletion

Found by an independent model-run test of copied clusters (copies4-4).

**Symptom.** A copy of a cluster got its own copy of the archive, as the manual says. Its deletions stayed pending for as long as the original's archive existed.

**Cause.** That archive counted as the copy's previous `log.archive`.

**Fix.** A leader forgets a previous location once it sees another cluster renew the claim there. An unchanged claim proves nothing, because it may be the
cluster's own after a return to snapshots.

**Cost.** None. The original must run beside the copy once, for about 10 s.

**Test.** tests/archive/test_archive_claims.py.
