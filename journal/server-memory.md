# A server's memory for live events

**Problem.** The default replication budget reserved twice a shard's user files for live events. Servers of 19.6 GiB therefore stopped
replicating everything beyond about 950M events ([replicated-load.md](replicated-load.md)). Yet nothing held the events within that
reserve: `serving.live_memory` is 8 GiB on any machine, and an hour at 463,000 events/s takes about 5 GB in each of 8 shards.

| Option | Verdict |
| --- | --- |
| Reserve the ingest rate times `build.refresh_interval` | It gives up replication, and with it the latency target, to avoid a few builds |
| Keep the events in a file that the kernel can evict | Requests would wait for the disk |
| **Limit the events by the memory, and request a build at half of that limit** | Chosen. The reserve is at most a tenth of a version's memory |

Two versions are resident at a switch. The served one may use 70% of what their files and other live state leave, because the next one
holds only the events since its cut. The request is conditional in etcd, so all servers together cause one build. By the measured file
sizes, 8 shards of 19.6 GiB now replicate everything up to about 1.7B events, with builds that are then nearly continuous.
That figure is derived: the limit has unit tests, and was not reached in a run.

## The floor

Derived for 50M nodes and 950M events in 8 shards. **Nothing was shrunk.**

| Part of one version | Now | Floor without a loss of recall |
| --- | --- | --- |
| Item lists, about 4 GB | 32 bits per entry | About 27 if sorted by index, but requests read the heaviest prefix |
| The pool's first blocks, 0.4 GB | 12 bytes per entry | 8, without the owners that deletions and the limit per user need |
| Counters and item queues, 0.4 GB | Fixed | |
| Live events, 0.8 GB per 10 minutes | About 23 bytes each | About 12: a key, a time, a level and a fingerprint |

The largest gain would be shorter lists: their length grows with the square root of the degree, and so with the log. Its cost in recall was not measured.
