# owners-1: a deletion removed another user's entry from an item queue

Found by a model-run review of [removal2-2](deletion-removes-other-pool-entry.md).

**Symptom.** On a real cluster, one user's clicks had made a new item similar to another. It left the list when a different user, who had
clicked only the other item, was deleted.

**Cause.** An entry has 30 bits of its user's hash. A removal took each entry with those bits from the queues of the deleted user's items.

**Fix.** It takes an entry only if the deleted user also engaged with the entry's item. The ring of evicted entries keeps an entry
unless a user who is removed in the same step had its item.

**Still open.** One pair of users in a billion shares the bits. If both have both items, the entry still leaves.
Telling the users apart needs more of the hash in every cell and activity, which is 32 MiB per version and a tenth of the activity log.
That was not implemented.

**Cost.** 4 bytes per item, allocated on first use. Together with [core2-4](deleted-repeat-users-end-trends.md), applying 1M removals
went from 0.35 to 0.49 CPU-s, in one run each on a busy machine.

**Test.** `test_deletion_keeps_the_item_queue_entry_of_an_equal_owner` in tests/retrieval/test_owner_collisions.py. Its second case is the expected failure.
The ring's test is in tests/retrieval/test_evicted_entries.py.

**Since [changed words](../../decisions/live/changed-words.md)** this is fixed at its cause, and its test is no longer an expected failure.
