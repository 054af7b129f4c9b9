# A copy takes its original's archive while a copied node doesn't answer

Found by an independent model-run test of the fixes for copies and keys (copies5-1).

**Symptom.** A cluster was [recovered from one copied disk](recovery-from-one-copied-disk.md), and refused to change the stopped original's
archive. While that storage node was paused, a pending deletion replaced the original's bundle. The original then couldn't read it.

**Cause.** `read_original_directories` counts only the nodes that answer within 10 s, and a leader keeps an empty result for its whole term.

**Fix.** A cluster counts as the original only if a majority of all storage nodes answers that it is no copy. The original of a recovery counts as
existing until all nodes have answered without it, which etcd then records. A recovery itself had the same mistake, and now needs each remaining node's answer.

**Cost.** If one of three nodes was moved with `cp`, its old directory exists, and another node is down, a new leader doesn't change the archive, and
backups need a new destination. One etcd key per removed original of a recovery.

**Test.** tests/archive/test_copy_detection.py. With `up` and a pause of 45 s, the copy changed no bundle.
