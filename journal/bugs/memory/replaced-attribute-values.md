# limits1-2: replaced attribute values filled the live memory

**Found by** an independent model-run test of the servers' memory rules (limits1-2). 0.5.0 has it too.

**Symptom.** With `serving.live_memory` at 64 MiB, 10,000 items got a new 200-byte value 40 times. For the next minute, a filter returned
0 of 5 items, with `pool_degraded`, and no server requested a version.

**Cause.** A live state never frees a replaced value, and `LiveMemoryMonitor` ignored attributes. The IDs of items that were hidden and unhidden
stayed in the same way, bounded only by the machine's memory. Also, a new version applied every record that no merge had removed, so it could be full again.

**Fix.**
- The kernels count the bytes of values, sets and member chunks that no cell needs, and of unhidden IDs.
- A server requests a replay at half of its event limit, or when those bytes exceed the arena's free space. With incomplete attributes, any
  freed byte is enough, with the usual backoff of up to 10 minutes. An unchanged catalog that is too large gets no replay.
- A version reads the existing attribute records newest first. A bitmap of cells skips all but each cell's last record.
- The memory check of a chunk includes its hides, so they can free the standby or refuse a load.

**Wrong guess.** We first expected a request alone to suffice. But records are unmerged for a minute, and merged ones are swept only once they have doubled.

**Cost.** One bit per cell, and one more pass over each upsert. Constant changes of values cause version switches between builds.
Hidden IDs that are in force still have no limit.

**Test.** tests/server/test_replaced_attribute_values.py, whose first test was an expected failure, tests/retrieval/test_replaced_bytes.py, and
`test_interrupted_replay_ends_with_the_last_values`. The tester's script got 5 of 5 items without the flag, after two replays.
