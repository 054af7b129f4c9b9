# The request kernel

[request-roofline.md](../../measurements/requests/request-roofline.md) continues this entry on 10M nodes.

## Problem

A whole request should cost about 25 µs, and TCP takes half of that. The engine's budget was 10 to 15 µs.
Its first correct version (6f5d384) took 34 µs with one shard and 49 µs with eight.

## Method

`python -m benchmarks.engine` drives all shards in one process, with Zipf(0.8) users and 1.85 live events per
request. The steps below were measured on a 2M-node graph (690 MB of files, 20 times the L3 cache), on a shared
2.85 GHz EPYC virtual machine where identical runs differ by up to 2x. Each ratio is therefore the median of 40
interleaved slices of 3,072 requests on one core. Absolute times of different rows are not comparable.

## Roofline

With `entry_budget = 4096` and the popular list fused, a request had 22 seeds and 2,270 list entries for 1,600 distinct
items, plus about 400 live entries. The following is an estimate for that request.

| Resource | Work | Bound |
| --- | --- | --: |
| Compute | 2,700 entries x 15 instructions, 15,000 more for selection and JSON, 3 per cycle | 6.5 µs |
| Memory latency | about 500 cache lines, 250 of them at random addresses; 0.4 µs each, 40 in flight | 5 µs |
| Memory bandwidth | 32 kB at 20 GB/s | 1.6 µs |

So the floor is 6.5 µs with perfect overlap and 11.5 µs with none. The best slices of that workload took 16 to 18 µs.

## Design

- Kernels take integer addresses and read their state through structs. A batch makes 6 kernel calls with one shard.
  A batch of one request cost about 31 µs with one shard and 62 µs with eight, without I/O.
- Entries are unpacked 16 at a time into flat arrays. One pass of stores, in reverse order, leaves each hash bucket
  with the position of its first entry. A second pass adds each value at that position. The table is never cleared,
  and the only branch is the rare collision.
- Scores are integers, and ties go to the first entry, so a response does not depend on the shard count.
- Selection guesses the threshold from earlier requests, corrects it by the observed count, compresses the
  survivors and sorts them with a bitonic network.
- An ID's cell starts with a 2-byte header. JSON output copies the cell and overwrites the header with `,"`.

## What each change gained

| Change | Before | After |
| --- | --: | --: |
| Staged accumulation instead of an open-addressing loop (profile, with its cache misses) | 13.4 µs | 12.0 µs |
| Guessed threshold, compress and bitonic sort instead of bisection and a rank sort (profile) | 4.8 µs | 2.0 µs |
| Pool blocks filtered as vectors, and probe queues prefetched (profile) | 7.0 µs | 4.2 µs |
| These three together (2c3202e), 1 and 8 shards | 34, 49 µs | 23, 37 µs |
| No accidental gathers, and two shuffles per 16 entries | 1 | 0.87 |
| 65,536 buckets instead of 32,768 | 0.87 | 0.85 |
| Default `entry_budget` 2048, 32 seeds, no fused popular list (a quality decision), 1 and 8 shards | | 11.4, 14.8 µs |
| IDs of new items prefetched for a whole message, 1, 8 and 16 shards | 1 | 0.97, 0.96, 0.95 |
| 36-byte IDs, relative to integer IDs: inline copy and a second prefetch | 1.28 | 1.22 |

## What did not work

- **Other hash table layouts.** C prototypes on recorded requests, mean µs per request at the best table size:
  16-bit positions with dense arrays 9.5; position equal to the entry number 8.2; key and score in the bucket 8.9;
  a tag in the bucket 10.0; chains resolved in a second pass 8.1. In a second run, the first layout took 8.7, the
  staged design 5.7, its branch-free variant 6.4, and its variant with AVX-512 gathers 5.9. The guess of 4 cycles
  per entry was wrong: every layout needs 5 to 8.
- **Prefetching the next request from inside the accumulation loop** (`experiments/interleaved-prefetch.patch`,
  against 987e481): 0.86 against 0.85 with one shard, and no difference with eight. Bursts stay.
- **Huge pages.** Relative to 4 kB pages: files 0.94, live state 0.975, everything 0.93. Shared mappings get them
  only with system settings, and a private copy per process would multiply the memory.
- **Trusting the vectorizer.** A loop over `load_u32(base + 4 * row)` compiles to gathers, and a shuffle of one
  80-byte vector to 20 instructions. Only the assembly showed that.

The kernels compile in about 19 s on first use. The reference tests also pass when they are compiled for AVX2.
