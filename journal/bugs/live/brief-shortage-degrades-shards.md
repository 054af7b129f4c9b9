# serving-1, journal-6, weakened-1: seconds of low memory degraded several shards until the next scheduled build

**Found by** an independent model-run test of the servers (serving-1), after reviews of this journal (journal-6) and of the history (weakened-1).
The [run of 30 minutes](../../measurements/cluster/proof-load.md) probably failed in this way. The README blamed its servers' size.

**Symptom.** Another process left a server 1.5% of its memory for 7 s, during a publication. That server dropped events from then on,
the other shard's server flagged every response too, no build followed, and no log line gave a cause.

**Cause.** One sample below 2% marked the arena as full, permanently. A build was requested only by the arena's size. A subscriber copied
the flag from its stream, although another replica had every event.

**Fix.**
- A chunk is dropped only if it would leave under 64 MiB, and the next one is admitted again if it fits.
- A stream tries the other replicas before it accepts a frame of one that has dropped events.
- Once the cause has ended, a server with an incomplete live state asks the controller to publish the same graph again, as after a retraction.
  If a second copy of its events would not fit, it requests a build. Repeated requests back off from 10 s to 10 minutes.
- The log and the status name every cause of the flag.

**Rejected.** Always requesting a build takes much longer, and replaces the rollback target. Suspending the log's tail during a shortage would drop
nothing, but also delays hides and deletions.

**Cost.** One more version number and replay after a shortage. Server reports have a new optional field.

**Test.** tests/server/test_live_memory.py and tests/controller/test_server_recovery.py, which fail with the fix reverted.
`test_limit_follows_the_memory` had required a full arena at 102 MiB of available memory. It now requires that events are kept there, and dropped at 51 MiB.
The tester's script pauses a request process for longer than [that now survives](../requests/hung-request-process.md), and ends with an error. In a variant that left the served version 43 MiB
while events arrived, the server dropped events, and all three servers were healthy at the first probe, 30 s later, with one more version.
See also [the run under a memory limit](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit).
