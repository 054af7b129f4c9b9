# One kernel from socket to socket

**Problem.** A local batch passed through about 60 Python calls and 8 kernels. That took 14 to 20 µs with warm caches, and a request that
woke an idle process cost 203 to 235 µs ([low-rates.md](../log/low-rates.md)).

[Forwarding in kernels](forwarding.md) has since extended the permit, and split the kernel into three.

Unless noted, figures are single runs on a shared Xeon (Emerald Rapids), with 10M nodes, one shard, one request process and no fusion network.

## Options

- **A loop that blocks in a kernel.** Not built: peers' messages, timers and new connections would wait for it, and uvloop has no public
  descriptor that could wake it.
- **The lease, lag and age checks in the kernel.** Not built: three promises would then have two implementations.
- **A permit** (chosen). Python makes those checks as before, and derives the time until which none of them can change. After it has
  read the requests, the kernel compares the clock with that deadline, and the shared serving state with the bytes that Python saw. Any
  flag, another shard's user or a higher `min_version` leaves the requests to the general path, whose own local shortcut was deleted.

| Requests/s | CPU-µs per response in the request process | Kernels / Linux / Python and libraries |
| --: | --- | --- |
| 625 | 147, and 160 under `perf` | 38 / 25 / 36% |
| 7,500 | 62 | |
| 14,000 | 43 | |
| 18,000 | 38 | 63 / 29 / 8% |

At 625 a second, the engine and Linux alone take 100 µs, because every wake-up finds cold caches. **So 10,000 responses per CPU-second
at 5,000 requests/s on 8 shards is out of reach** without making requests wait for a batch.

**A side effect.** At 6,000 requests/s, the 2 ms interval ended after 4 to 100 ms, and the next probe now came only with the next permit.
A dozen arrivals are too few to judge an interval. One process now averages over several intervals, as several processes already did.

## The engine

A mean request stages 1,844 entries, of which 711 repeat a key. The engine took 24.3 µs, and no function had a quarter of that.
Variants ran at the same time on one core.

| Change | µs | Kept |
| --- | --: | --- |
| None | 24.3 | |
| Prefetch into L2 instead of L1 | 24.4 | No |
| Prefetch each bucket 32 entries before its store | 22.4 | No: in C on Zen 3, the loop took 3.4 to 3.7 µs instead of 3.2 to 3.6 |
| One pass that keeps each bucket's highest stamp, instead of a store pass and a load pass | 22.8, 22.5, 22.3 | Yes: 2.2 to 2.4 µs in that C loop |
| That, with at least 5 or 10 buckets per entry instead of always 65,536 | 23.7, 22.7 | No |
| That, with the IDs' prefetches in the loop that locates them | 22.8 | No |

A first run of the last two rows gave 25.4 to 26.4, but its baseline had finished before they started.

**Wrong guesses.** That the table's L1 misses were the cost: a table of a quarter of the size saved 0.4 µs, and its collisions cost 1.7.
That the host disables speculative store bypass: loading eight keys before their stores changed nothing.

## A fault that one process could not show

Renewing a permit asked numba for the compiled kernel, which takes the cache's file lock. With 8 request processes on one machine, a process then
slept for 50 ms or more whenever another held it. p99 was 39 ms at 5,000 requests/s and 71 ms at 60,000. With the kernel cached (9c93be8), it was 0.6 and 4.4 ms.

## The cluster (89dc674)

`benchmarks.serving` on 10M nodes in 8 shards, on a Zen 3 whose host delayed the CPUs by 36 to 93 CPU-s per series. A cell is responses per CPU-second,
and then the CPU-µs in request, main and other processes.

| Setup, requests/s | First | Second | Third |
| --- | --- | --- | --- |
| Defaults, 5,000 | 4,248: 151+42+39 | 4,080: 150+48+44 | 4,167: 145+49+43 |
| Defaults, 60,000 | 13,053: 59+13+4 | 12,944: 60+13+5 | 12,960: 60+13+4 |
| Defaults, 100,000 | 14,592: 54+12+3 | 14,690: 54+12+3 | 13,939: 54+12+7 |
| Defaults, 130,000 | 14,556: 54+12+2 | 14,346: 55+12+2 | 14,366: 55+12+3 |
| Defaults, unrouted 90,000 | 11,935: 70+11+3 | 11,989: 69+11+3 | 11,891: 70+11+3 |
| Untuned, 160,000 | 20,607: 37+10+2 | 21,363: 36+10+2 | 20,312: 37+10+2 |
| Untuned in 16 shards, 160,000 | 15,710: 43+18+2 | | |
| Defaults on 1M nodes, 100,000 | | 12,387: 66+11+3 | |
| Untuned in 1 shard, 160,000 | | | 22,324: 34+4+7 |

Release 0.4.0 ran between the series, but its figures were lost: `--peer` fails with `--python`, because today's client can't decode its similar items.

**The default figure fell,** from 17,300 to 19,500 before. The likely cause is that this graph was not tuned then, and now is. Tuning and item queues add 18 µs in the
request process, against an aim of 15, and we have not divided that by cause. An earlier profile gave the network 7.5 µs and the head limit 4.7. Both sort
a selection that needs no order. The other gap is the main processes: `apply_activities` has 35% of their time, and Python with its libraries 36%.
