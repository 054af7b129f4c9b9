# answers-1: a full live state was full again in each new version

**Found by** an independent model-run test of the responses (answers-1).

**Symptom.** After a burst of 200,000 users had filled `serving.live_memory`, 76 builds in 15 minutes all gave degraded versions.

**Cause.** A version replays the pool window. Each user in it got a map node and an empty block, although the version had read their events. The block
held only the count that lowers a busy user's weight. Those bytes then made the server request another build.

**Fix.** For events that the version has read, that count is in an array by user index, and a user's first block takes it over.
Only bytes that a build frees count toward a build request.

**Rejected.** Without the count, a crawler would regain its full weight in the pool at every switch.

**Cost.** Up to 8 bytes per user of the shard, and one more memory access for a user's first live event.

**Test.** `test_events_that_the_version_has_read_take_no_event_memory` in tests/retrieval/test_live_state_size.py fails with the fix reverted.
tests/faults/test_memory_peak.py checks the recovery on a cluster.

## Users who have left the graph

The [run under a memory limit](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit) showed the rest. With a history window shorter than the pool window,
a peak's users leave the graph while their events are still replayed. Each needed a block again, for its inferred cluster, and no build freed those.
The event budget, and users without edges, can have the same effect.

**Fix.** Read events get such blocks only within the arena's first 16 MiB, or its first eighth. Further users enter their uncoded cluster without a block.
A deletion always clears that cluster too.

**Rejected.** With no such blocks at all, small deployments would lose inferred clusters that cost them nothing.

**Cost.** Beyond that size, such a user counts as not busy, and gets the response of an unknown user until a new event.

**Test.** `test_read_events_of_users_who_left_the_graph_take_no_event_memory`, which was an expected failure.
