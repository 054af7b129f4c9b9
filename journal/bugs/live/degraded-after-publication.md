# Responses were degraded right after a publication

Found by a campaign of 120 faults at a raised priority, without any allowance for stalls (campaign-1).

**Symptom.** Before the first fault, 7 of 1,552 responses had `pool_degraded`, all within 0.1 s of two publications.

**Cause.** A server began its replay before it had a route to the other shards. A shard without a route counts as unreachable, so that
a restart doesn't wait for a dead shard. The server therefore reported a pending version as ready without that shard's live events,
and could still be fetching them at the switch. This follows from the code and the logs' times; the campaign records no cause.

**Fix.** The replay of a pending version starts once every shard is mapped somewhere. It can't be published earlier anyway.
We rejected a grace period, which would only hide small differences between the shards.

**That was not all.** A later scenario had 8 such responses at a switch. A stream counted as late only against log reads older than
0.5 s, so any first frame sufficed after a short replay. A standby's streams also stayed unreachable from their previous version.
Now a stream must reach the first read, and a resumed one starts as reachable.

**Cost.** A publication waits for the slowest load and then the slowest replay, even if those are on different shards.

**Test.** tests/controller/test_replay_start.py and tests/server/test_stream_readiness.py.

The same run showed a fault of the campaign itself: with an empty cache, its isolated storage nodes could not download etcd, and exited.
It now downloads etcd first.
