# A removed etcd member whose snapshot had the removal stopped the cluster

Found by a model-run review of the fix of journal-17 (archive3-2).

**Symptom.** In that bug's second case, etcd took a snapshot at the removal's entry, as it does at one entry in 1,000. The three real nodes then
formed no quorum within 90 s.

**Cause.** The node postponed the removal only after etcd had exited at it. etcd doesn't apply a snapshot's entries again, so it kept running as no member.

**Fix.** The node also postpones it before each start. etcd then ignores the snapshot above its commit index.

**Cost.** A member under removal reads its log before each start. It was run on etcd 3.4.16 only.

**Test.** `has_snapshot` in tests/cluster/test_interrupted_removal.py.

**Wrong guess.** Six runs with a snapshot every two entries passed, because each snapshot directly preceded the removal.
