# serving-2: a replay got a server killed at each new version and restart

**Found by** an independent model-run test of the servers (serving-2).

**Symptom.** With 2 GiB and 12M live events, all within the server's own limit, the next version's replay ended in an OOM kill. So did
each restart: 103 kills, and no read for 862 s.

**Cause.** The limit counted one arena, every 5 s. It omitted the activity log (40 bytes per event of the pool window, in each version) and the
replay's buffers. Only the image's size could refuse a version, and a restarted server loaded both versions at once.

**Fix.** [One account per version](../../decisions/memory/server-memory.md#the-account) admits each chunk of the log. A version that loads beside an older one
fails if memory runs out, and the only version drops the chunk and sets the flag. The activity log keeps complete activities older than 60 s only
within a sixteenth of the memory. A restarted server loads the pending version once the current one is ready, or after 30 s: the
current one may need a lost shard.

**Failed attempts.** With all of that, the script still had 4 kills. At the end of a merged segment, the writer concatenated, sorted and copied
the activities of all its stripes in one step that no check preceded. They are now merged in steps of about 256,000 rows.
Then two servers were killed in [the first long run](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit). The checks of the image and of the fixed regions left no margin, and reference cycles
kept a released live state mapped for 10 s, across several retries. Both checks now leave 128 MiB, and a released feed is collected at once.

**Cost.** A check of about 0.7 ms once a second. Below 2 GiB of available memory, a replay doesn't overlap its chunks. Below 4 GiB in total, the limit's floor is an eighth
of the memory instead of 512 MiB. A server with under 10 GiB divided by the shard count samples old activities earlier.

**Test.** tests/server/test_version_release.py (refusals), tests/retrieval/test_activity_order.py, and
`test_restarted_server_loads_the_current_version_first`. Each fails with its part of the fix reverted.
