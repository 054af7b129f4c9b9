# operator-1: on a graph of release 0.4.0, a deleted user's items stayed

**Found by** an independent model-run test of the operator's tools (operator-1).

**Symptom.** After an upgrade, or with a saved `Recommender`, no item left with its last user, and no response had the flag.

**Cause.** Format version 2 has no degrees, so the count of an item's deleted users never reached one.

**Fix.** Each shard counts the items of its histories when it loads such a graph, and a deletion sums the counts of all shards. That format truncates
histories at 1,000 items. If the graph has such a history, an item that leaves may have had another user, so responses get `pool_degraded` and the
servers request a build.

**Cost.** Only on such a graph: 4 bytes per item and 5 per history entry in each process, and a deletion waits for a replica of every shard.

**Test.** `test_items_leave_a_graph_of_release_0_4` in tests/api/test_deleted_users.py, on that release's files, and
`test_users_of_all_shards_are_counted_without_degrees` in tests/retrieval/test_removals.py.
