# One kernel from socket to socket

**Problem.** A local batch passed through about 60 Python calls and 8 kernels. That took 14 to 20 µs with warm caches, and a request that
woke an idle process cost 203 to 235 µs ([low-rates.md](low-rates.md)).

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
