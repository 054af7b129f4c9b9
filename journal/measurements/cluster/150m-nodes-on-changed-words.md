# 150M nodes with the ring and changed words

## Questions

With the fixed ring, changed words, the ingest process, the new build and default list sizes, on the 40 servers that 290M nodes need:

| Question | Answer of one run |
| --- | --- |
| Does the cluster take 2.5M events/s beside 250,000 requests/s, with an acknowledgement p99 under 1 s? | **No.** After two fixes it acknowledged all of them for 60 s, with a p99 of 6.2 s, and flagged 30 to 96% of the responses. |
| Does a swap under load flag or refuse requests? | **Not measured.** The other faults took the run's time. An idle swap of versions that take 70% of a disk worked, after servers ran out of memory in it. |
| Does the build take at most 150 s? | **No:** 220 and 239 s, against 442 s for 0.5.1. |

The setup is that of the [first run](150m-nodes-on-pruned-lists.md), with 40 servers in 10 shards, no `serving.replicated_memory`, and one attribute on most items.
The version kept 89% of the list entries, in 17 GB per server. The build ran commit 7e22efa5. Servers and storage nodes got fixes during the run, as the tables say.
**The first version's count and checksum equal the generator's.** Live events' checksums and rankings were not compared with a reference.

## Bulk load and build

The bulk load took 135 s, or 17.8M events/s. Workers were 79 to 93% idle, and received under 10 MB/s each, so they presumably waited for S3.
Some again missed their heartbeats for 4 s, now with a warm cache of the build's kernels. Neither cause was isolated.

| Stage | Seconds | Limit | Task CPU, s | GB moved | Done, s | Cores | Why it took longer |
| --- | --: | --: | --: | --: | --- | --- | --- |
| `split` | 22 | 4 | 790 | 17 from S3 | 20, 21, 22 | 27/4/0/4/65 | S3 |
| `merge` | 19 | 7 | 1,243 | 51 | 14, 16, 19 | 47/13/0/5/36 | |
| `aggregate`, `index`, `sample` | 23 | 8 | 1,525 | 89 | | 47/14/0/5/34 | |
| Five stages of attributes | 14 | 1 | 186 | 7 | | 69 to 87% idle | **Dispatch:** 512 tasks take 3 s however short they are |
| `item-edges` | 41 | 18 | 1,360 | 338 | 38, 40, 41 | 44/25/0/8/23 | Transfers |
| `user-edges` | 17 | 8 | 484 | 142 | 15, 17, 17 | 38/24/0/6/31 | Transfers |
| `records` | 5 | 0 | 20 | 2 | 3, 3, 5 | 11/4/0/2/82 | It runs alone, so that training overlaps `pagerank` |
| `pagerank` | 34 | 10 | 1,071 | 185 | 27, 29, 34 | 40/21/0/7/32 | Transfers, and a tail of 5 s |
| `encode` | 22 | 11 | 2,187 | 38 | 20, 21, 22 | 62/7/0/4/27 | |
| IDs, `clusters`, `item-lists` | 13 | 2 | 276 | 33 | | 47 to 74% idle | Dispatch |
| **The build** | **220** | **69** | | 890 | | 36/14/0/5/45 | |

Short tasks now run in batches, which this run doesn't include. Tuning on an excerpt ran in the second build. A worker's disk held at most 10 GiB in the first.

The idle publication took **118 s**, where writing 17 GB takes 50. Half of the servers had mapped the version after 58 s, 90% after 86 s, and the last after 121 s.
The commit waited for the last, until its timeout. Servers' cores were 30/21/1/8/39 during the download, at 276 MB/s each. A restart from the disk took
51 to 85 s. With about 55M events per shard to replay, it took 109 to 166 s.

## Requests at 250,000/s

Half come from routing clients, and half from least-busy ones. A fifth have a filter. Pairs of figures are for those two kinds.

| Code | Beside | Seconds | p50, ms | p99, ms | Refused | Flagged | MB/s into a server; its main process's cores |
| --- | --- | --: | --- | --- | --- | --- | --- |
| a22d65e0's server | 463,000 events/s, and two partitions | 140 | By 10 s: 24 to 85; 28 to 51 | 218 to 825; 350 to 1,248 | Up to 24%; 55% | Nearly all others | 72; 1.0 |
| No rescans of the leaders; a cap of 10, 40 and 10 MB/s | 463,000 events/s | 88 | 31; 33 | 383; 514 | 2.9%; 9.4% | 84%; 82% | 87, 93, 47; 0.9 |
| d184e233: 16 MB/s, damped changes of source | The same, after a wrap of the ring | 60, no filter | 16; 22 | 136; 153 | 0; 0.1% | All, partly by the wrap. Streams were still late. | 59; 0.7 |
| **Priorities of writes,** on 38 servers | 463,000 events/s | 130 | 14; 19 | 546; 546 | 0; 0.04% timed out | **0.03%; 0.36%** | **26; 0.4** |
| The same, without the four clients whose hosts stole 1.8 to 2 cores | | | **12; 16** | **33; 44** | 0 | 0.02%; 0.34% | |
| The same, with all clients | A storage node is partitioned | 30 | 14; 19 | By 10 s: 63 to 225; 71 to 194 | 0 | At most 0.02% | |
| | A server is partitioned | 30 | 15; 20 | By 10 s: 51 to 140; 75 to 132 | 0; under 0.01% timed out | By 10 s: up to 0.6%; 3.8% | |
| | 2.5M events/s | 60 | By 10 s: 20 to 28; 26 to 34 | 69 to 579; 114 to 471 | Up to 1.2%; 11% | 30 to 83%; 63 to 96% | 68; 0.9 |

In the fourth row, servers' cores were 37/17/0/6/40, and the request processes took 275 µs per response: forwarding to nine shards makes small messages.
Its tables had only three minutes of events, while the third row's were full, so the priorities' gain is not isolated. Most of its flags came after we had raised a stream's
threshold for a change of source from 0.35 to 0.9 and 3 s, so 0.35 stays. After the burst, the flags fell to 0.1 and 2% within 20 s.

## What broke

| Fault | Cause | Change |
| --- | --- | --- |
| **Nearly every response was flagged at the normal rate** | A server's own log waited for the write lock behind nine streams' frames and its subscribers' snapshots. That made it late for its subscribers, who asked other replicas for snapshots, which made those late. | The own log precedes frames, and frames precede snapshots. Also a lower cap, and fewer changes of source. |
| **At 2.5M events/s, 12% of the batches were acknowledged,** and writes failed for 50 s after the burst | A relay sent no heartbeat while a request arrived. So a busy network counted as silence, and the request went to the next relay, while the next group grew. Storage nodes received 200 MB/s that they discarded. | A large request is announced. A queue admits what a commit saved in a second. Together: 93% in a burst of 120 s, and all in one of 60 s. |
| **30 of 40 servers ran out of memory,** when they were restarted during a swap | The traceback of the cancelled load kept the current version mapped, while the next one filled. | Mapping can't be cancelled, and a load waits until released files are unmapped. |
| 2 of 40 did so again | The same for a cancelled replay | Its frames are cleared. That fix has only a unit test. |
| 6 of 12 concurrent `import-items` failed | A batch took over 10 s | They retry. Not repeated on these machines. |

## What stands in the way

- **The ring is small.** A version that fills the graph memory leaves it 1.5 GiB, or about 36M events per shard at 44 bytes each. That is 13 minutes at 463,000 events/s in 10 shards.
  A build and its publication under load take longer than half of that, so such a cluster wraps. It needs `serving.live_memory`, or smaller events, or a division that follows the rate.
- **Ingest's tail.** At 2.5M events/s, a storage node's event loop took 0.67 cores on average, and its process 1.5. TLS, the relay, uploads and tailing share that loop, and merges its GIL.
- **Streams at 2.5M events/s** are late on the shards with the busiest users, and start snapshots again.
- **Memory beyond the declared.** A main process had 1.0 to 1.4 GB of private memory, where it declares about 0.3. An ingest process reached 1.9 GB in the collapse, and 1.2 GB after its fix.
  The slack absorbed both, down to 1.0 GB.
- **A swap halves the servers,** and 24 were already at the targets' edge. So the cost of a request, above all a forwarded one, must fall.
- Clients on shared hosts distort a p99 by a factor of ten. Replace those with stolen cores before a run.
- Compiling the kernels takes 4 to 5 minutes on each machine.
