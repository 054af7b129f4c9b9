# The whole request at 10M nodes

**Problem.** A response cost 82 µs, 60 of them in the request process, although the engine alone took 15 µs on 2M nodes.
`perf` on 8 shards and 10M nodes gave 36% to the kernels, 33% to Linux and 27% to Python, at 125 requests per batch.

## Method

The machine is a shared Zen 5 virtual machine without hardware counters, on which identical runs differ by 50%. So
variants ran **at the same time**, on the same memory images and live state, each under its own open-loop load, and
swapped cores twice a second. Two identical variants then differed by 1%. "Engine" figures have no sockets, and are
medians of 24 to 40 alternating slices on one core; identical variants differed by 3% there. Each ratio is one such run.
All variants of the engine returned the same bytes for 3,000 requests.

## Roofline

A mean request stages 1,760 entries for 1,150 distinct items, and returns 4.2 kB.

| Resource | Work per request | Unit cost, measured in C | Bound |
| --- | --- | --- | --: |
| System calls | One `recv`, one `send`, a share of an `epoll_wait` | A server that does nothing else ([request-path.md](../../decisions/requests/request-path.md)) | 9.0 µs |
| Cache misses | About 430 lines: 200 IDs, 160 of lists, 60 of queues, 10 of the user | 4.5 ns each in a burst on huge pages, 13 to 38 on small ones | 1.9 µs |
| Summing by key | A table store and a table load per entry, an addition per repeat | 0.31, 0.35 and 0.35 ns | 1.4 µs |
| Staging, selection, JSON | About 25,000 instructions (an estimate) | 3 per cycle at 2.6 GHz (assumed) | 3.2 µs |
| Bytes | 28 kB read, 4.2 kB written | Overlaps the misses | |

The floor is about 15.5 µs with one shard. The engine's share of that is 6.5 µs, and its best slices take 9.5 to 10.
Eight shards add 56 socket operations per batch: about 1.1 ms of Linux and 2.3 ms of Python, or 7 µs in a full batch.

A running server takes about twice the floor. A dependent load from memory takes 355 ns here (693 on small pages), each
slice of a batch flushes the L2 cache, and so every socket and every Python object is cold: a line of Python costs 5 to
15 µs, and a kernel call about 50. Loops without misses often run at one instruction per cycle, which suggests another
tenant on the sibling hyperthread. No function has more than 5% of the final profile.

## What each change gained

| Change | Measured on | CPU after / before |
| --- | --- | --: |
| Serving files on huge pages ([shard-image.md](../../decisions/memory/shard-image.md)) | Engine, 8 shards | 0.80 |
| A vector pass finds the repeated keys, a third of the entries, and only those take the scalar loop | Engine, 8 shards | 0.92 |
| Prefetches in loops that do nothing else | Engine, 8 shards | 0.99 to 1.06 |
| An ID's address without branches, and hash tables that start in 1 kB | Engine, 8 shards | 0.97 to 0.98 |
| The last three together | Process, 1 shard | 0.92 |
| Scores, sources and sort keys formatted as vectors | Engine, 8 shards | 1.00 |
| A response is written while the next is ranked, so results stay in the cache; replies are prefetched | Engine, 8 shards | 0.92 |
| Edge-triggered epoll, shared request templates, matching by words | Process, 1 shard | 0.94 |
| The latency histogram in a kernel | Process, 1 shard | 1.05, in a disturbed run |
| The pool's first blocks on huge pages | Process, 1 shard | 0.99 |
| Scratch memory on huge pages | Process, 1 shard | 0.98 |
| All from the second row to here (606a036) | Process, 1 shard | 0.81 |
| Slices of 128, or 512, requests instead of 64 | Process, 1 shard | 0.96, 0.91 |
| Lane compression by a table of permutations, where AVX-512 is missing | Engine for AVX2, 1 shard | 0.75 |
| Prefetching the probes of queues whose entries have expired | Engine, 8 shards | 0.93; 1.00 on a fresh pool |

**The first check on another machine showed no gain at all**: 43.0 to 45.4 µs against 43.7 to 44.4. That machine has an
older EPYC. Compiled for AVX2, the engine was indeed 5% slower than before, because LLVM expands a vector compression
lane by lane, and the new code used more of them. The table of permutations is 10% slower where AVX-512 exists, so both
remain.

## What did not work

- **Prefetches spread over other work.** A prefetch retires only after its page walk, so on small pages it stalls the
  work around it: 256 misses in 1 GB cost 15 to 18 µs interleaved, 10 in a burst and 10 to 13 without prefetching. On huge
  pages they cost 1.1, 1.8 and 4.7 µs. That explains the earlier failure of `experiments/interleaved-prefetch.patch`.
- **Wrong guess:** that shared memory gets huge pages only through system settings. `MADV_COLLAPSE` needs none.
- **The key's high half in the bucket** (`experiments/tagged-buckets.patch`, against 606a036), which removes the key
  comparison from the scalar loop: 1.00, as the table doubles. With 3, 6 or 12 buckets per entry: 1.08, 1.05 and 1.05.
- **Non-temporal prefetches**, to keep Python and Linux in the cache: 1.02.
- **Python's heap on huge pages:** 1.03.
- **Reno instead of BBR** on client sockets: 1.04.
- **Batches of 4 ms**, to keep sockets warm between `recv` and `send`: 1.24, and Linux's share did not get cheaper.
- **Not built:** io_uring, which could save the descriptor lookups and entries, about 1 µs, and which containers often forbid.
  Item indexes in a locality order would remove most ID misses, but shards and ID lookup rely on the hash order.
