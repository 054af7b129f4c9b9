# The CPU time of the main processes

**Problem.** With 8 shards, main processes took 11 µs per response, against an aim of 3. **They still take 10.**

## Where the time goes

3M nodes in 8 shards at 240,000 events/s, on a busy Xeon (Emerald Rapids) in a virtual machine. The main processes used 1,470 CPU-ms per
second: 45% in `apply_activities`, 13% in `apply_user_events`, 5% in preparing events and 5% in decoding requests. The rest is flat.
At 9,250 events/s they used 238, of which 56% was the interpreter. Storage nodes, etcd, the controller and workers used another 235.

`apply_activities` took 269 ns per activity on 10M nodes. Alone, its parts took 35 for new items' IDs, 77 for the pool, 73 for the counters and
79 for the item queues. `perf` shows a stall of about 6.5 ns at each prefetch. An activity writes about 10 cache lines, so the floor on
that machine is 65 ns, or 1 µs per response with 8 shards. About half of the time is computation.

## What each change gained

| Change | Result | Kept |
| --- | --- | --- |
| Prefetch the hash buckets and nodes of a frame's new items | That part fell from 35 to 21 ns | Yes |
| That, four counts in one vector, and queue entries staged with their prefetch | 258 and 265 ns fell to 234 and 233, run at the same time | Yes |
| In those runs, a cache of the current second's encoded count | It rounds twice, and a comparison with the reference failed | No |
| Prefetch 8, 16 or 32 activities ahead, instead of in groups of 64 | 231 to 249 ns, against 211 | No |
| Prefetch into L2, or for writing | 240 and 235 ns, against 211 | No |
| Separate prefetch loops in the lookups of IDs and profiles | 763 ns per own event, against 738 | No |
| Check about 25 files a second for modifications, instead of all every 2 s | 3% of a main process at 9,250 events/s before; not measured alone | Yes |
| Poll the log every 400 ms instead of 200 | 163 CPU-ms against 192 at 9,250 events/s, and 1,214 against 1,254 at 240,000, where 6% of the responses were degraded. One run each; that of 400 ms had a busier machine | No |

**Wrong guess:** that the kernel waited for cache misses which better prefetching would hide.

`benchmarks.serving --set ranking.tune=false --seconds 5`, three alternating runs on an idle Zen 3, in µs per response:

| Requests/s | Main processes, 4835674 | 32b4ad1 | Other roles, both |
| --- | --- | --- | --- |
| 5,000 | 55.2, 50.8, 56.0 | 50.4, 42.4, 44.0 | 36 to 48 |
| 130,000 | 11.4, 11.6, 11.7 | 11.0, 10.0, 10.1 | 2.2 to 2.5 |

## Not built

Only less work per server can close the gap. At high rates an item queue's cell is overwritten within seconds, so a sender could sample
the pairs of known items, and also their counts. That would leave mostly the pool's 77 ns, but responses would then depend on the rate
and the shard count.

## The acknowledgement's p99 at 1.4M events/s

A merge now computes the events' checksum, so a storage node loaded its first kernels during its first merge. That takes 0.55 s in the
relay's process. It now happens at the start. The Zen 5 machine's p99 of 282 and 700 ms did not recur on the busy Xeon, so
the gain is **not shown**: `benchmarks.ingest --seconds 20` gave 231 ms in one run before, and 257, 172 and 231 after.
Three of the four runs had their maximum, 326 to 417 ms, after 13 to 15 s. Its cause is unknown.
