# A full live state kept out the graph that would free it

**Found by** the [run under a memory limit](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit).

**Symptom.** After the peak, its shard refused seven graphs in a row, and all responses were flagged until we stopped the run 9 minutes later.

**Cause.** The served version held 176 MiB of the peak's events, and the new one needed about that memory. Only the new one could free it.

**Wrong guess.** We expected the peak to leave the history window. But that window never starts after the last published cut.

**Fix.** If a server has dropped events at its limit and then refuses another graph for lack of memory, it requests a version of the current graph, in which
it keeps none of its shard's events. That version is flagged, as its predecessor was. Hides, upserts and deletions apply as usual.

**Rejected.** Freeing the events in place would break deletions, which need them to revert their effects. A lower limit would have had to be about 16 MiB,
because the graph grows by the dropped events too. Unloading the served version first would refuse requests.

**Cost.** One more version number. Until a graph fits, the shard also lacks the live events that it had kept.

**Test.** tests/server/test_full_state_blocks_next_graph.py, which fails with the monitor's change reverted.
