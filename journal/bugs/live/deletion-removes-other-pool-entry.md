# removal2-2: a deletion removed an unrelated user from the pool

**Found by** an independent model-run test of [the pool's replay](../tests/evicted-entries-after-deletion.md), which caused it.

**Symptom.** An active user's new item was in 50 of 50 U2U2I responses. After the deletion of a user of another cluster, it was in none, without a flag.

**Cause.** The replay matched 30 bits of the user's hash in all queues. 10,000 deleted and 100,000 active users give about one such pair.

**Fix.** It matches the queue too, as `remove_from_pool` does. Users who share the bits, the cluster and the stripe are still one owner to the pool.

**Cost.** A second element per removal in the table of removed owners, which has room for it.

**Test.** tests/retrieval/test_owner_collisions.py.
