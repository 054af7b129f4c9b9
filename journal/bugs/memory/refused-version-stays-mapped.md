# A refused version stayed in memory for 10 s, and servers were killed

**Found by** the [run under a memory limit](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit).

**Symptom.** A load was refused with 43 MiB available. The served version then dropped events, and both replicas were killed within about 20 s.

**Cause.** Sampling `/proc/PID/maps` showed the main process's mappings for exactly 10 s after each refusal. The feed is in a reference cycle, and was
still reachable at the one immediate collection. We did not identify its last user. Also, a replay decodes a part of a merged segment
before it checks the memory, and a part was a whole stripe: about 21 MB of these rows, in several copies.

**Fix.** The collection is repeated up to three times within 1.4 s, while the feed exists. A part has about 4 MiB, or one block.

**Cost.** Up to three more collections per release, and three times as many parts of a full segment.

**Test.** `test_released_feed_is_collected_although_a_task_still_used_it`, and tests/log/test_large_stripes.py.
