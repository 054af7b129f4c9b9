# A node of an earlier cluster crashed the new cluster's members

**Found by** an independent model-run test of damaged disks (damage-10), after a review of this journal (journal-26).

**Symptom.** A paused leader resumed after its cluster had been created again from the same files. Two new members panicked.

**Cause.** etcd's cluster token came from the configuration alone, so both clusters had the same cluster and member IDs.

**Fix.** The first node creates a random token. The others adopt it, and no member starts before all have saved it. Keeping it
only in memory would let a restart during the creation split the nodes among several clusters.

**Cost.** Two more exchanges of 0.1 s when a cluster is created. Existing clusters keep their IDs, which no new one can have.

**Test.** `test_clusters_with_the_same_configuration_have_different_etcd_ids`.
