# The capacity model

**Problem.** `coengage plan` must size a cluster for a workload far beyond what we can run.

## Coefficients

| Quantity | Value | Source |
| --- | --- | --- |
| Build CPU | 38 µs per node and 3.1 µs per event | A 5M-node local build. The stages up to the I-I join count per event, and the others per node, scaled from task CPU to all processes |
| Build traffic | 4 kB per node and 300 B per event | The same build, scaled from 4 workers to many, without the broadcast |
| Serving files | 200 B per user, 320 B per item and 3.8 B per event | A 2M-node build |
| Serving CPU | 46 µs per request, plus 13.5 µs per doubling of the shards | 1, 8 and 16 shards on 1M and 10M nodes |
| Live state, log | 69 B and 9.7 B per event | `benchmarks.active_pool`, `benchmarks.log_compaction` |
| Workers' disk | 7.5 kB per node and 100 B per event | The 50M-node build, so that figure is no prediction |

The generator always has 16 events per node, so the split between nodes and events is by reasoning, not by regression.
A build's CPU and network times are added, not overlapped, plus 20 s of serial stages and one shard's download. That
form was chosen after seeing the 50M-node run, so the check below is not blind.

## Check on 50M nodes

| | Predicted | Measured | Error |
| --- | --- | --- | --- |
| Build on 16 workers | 264 s | 283 s | -7% |
| Build on 64 workers | 88 s | 212 s | -58% |
| Build CPU per node | 88 µs | 126 µs | -30% |
| Server memory with two versions, 8 shards | 7.3 GB | 6.7 GB, with an empty live state | +9% |
| Serving cores at 250,000 requests/s, 16 shards | 25 | 39.7 in server and storage processes | -37% |

The model lacks the storage nodes' read bandwidth and the contention of a shared network, so it is optimistic when many
workers finish within a few minutes.

## The reference load (an extrapolation)

900M users, 2B items, 40B events a day and 250,000 requests/s, on machines of 32 cores, 256 GiB and 25 Gbit/s: 48 servers
(16 shards), 20 workers, 5 storage nodes and 2 controllers, with a build of 19 minutes.

At ten times that size, 32-bit node indexes overflow first: 20B items against a limit of 3.2B. After that come the single
log relay and the rule that every storage node holds the whole log, whose merging handles about 2M events/s of the 4.6M.
Already at the reference size, the encoder's 131,072 anchors are probably too few ([codes.md](codes.md)).
