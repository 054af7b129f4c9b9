# What bounds the engine on large graphs

**Question.** Can the engine give twice 0.5.1's responses per CPU-second at equal recall? **No.** It is bound by about 520 reads of random pages per response,
and every way to read fewer cost recall. This continues [the roofline](request-roofline.md) and [the profile of format 7](default-serving-on-format-7.md).

## Method

One shard of 8, from a tuned build of 10M nodes, after 2.2M live events. A second graph has the same lists and users, spread over the indexes of 66M items.
The files and the live tables were on huge pages, which `smaps` confirmed. Variants ran as processes on the same memory, and took turns on one core, in batches of 24 with 512 kB
of other reads between them. A ratio is one run's median over 12 to 150 slices. The machine is a virtual Ice Lake with a load of 35 to 110 on 32 cores, so the microseconds
are about twice a quiet machine's, and ratios within 4% of 1 mean nothing. Variants with the same settings returned the same bytes.

## Where the time goes

A mean request has 17 seeds and stages 1,880 entries: 1,120 of lists, 250 of the pool, 235 of cluster lists, 210 of trending and 64 of queues.

| Share of the engine | 7M items | 66M items | Random pages |
| --- | --: | --: | --: |
| The 256 candidates' counters | 25% | 24% | 256 |
| IDs and JSON | 20% | 29% | 200 |
| The user, seeds, lists, queues and the pool | 27% | 23% | About 65 |
| Summation | 13% | 11% | |
| The other features, and the network | 8% | 7% | |
| Two selections | 7% | 6% | |

In the first two rows, 55 to 76% of the samples are on the prefetch instruction, which waits for its page walk.
A C loop of 256 independent reads took 4 ns per read in a table of 1 MB, 20 in 64 MB, 26 in 256 MB and 50 to 75 in 1 GB, although the guest had huge pages.
So the host presumably maps them with 4 kB pages. At those costs, the 520 pages take **13 µs on 7M items and about 20 on 66M**, and the computation an estimated 12 more.
The engine's best slices took 45 to 54 µs on 7M items. A host with huge pages [took 4.5 ns per read](request-roofline.md#roofline).

## Trades of recall against cost

Hits of 30,000 later events on the 10M nodes, relative to the tuned ranking. The depths' recall is from tuning's replay of 2M nodes.

| Change | Engine's CPU | Recall@20 | Recall@200 |
| --- | --: | --: | --: |
| `entry_budget` 1,024 instead of 2,048 | 0.95 | 1.01 | 0.95 |
| 512 | Not timed | 1.00 | 0.89 |
| 4,096 | Not timed | 1.00 | 1.02 |
| `seed_rank_limit` 16 instead of 32 | Not timed | 0.96 | 0.98 |
| The network rescores 128 of the 256 candidates | 0.87 | 0.98 | 0.95 |
| 64 | 0.80 | 0.93 | 0.95 |
| No network | 0.55 | 0.88 | 0.98 |

**Wrong guess:** that `entry_budget` is the lever. Most seeds' lists end before their share of it. Its price in tuning stays.

The network is half of the engine, so tuning now chooses its depth. The full depth must gain 0.5% of the weighted log recall, as before, and a quarter of it costs a quarter of that.
These are the gains over the weighted sum in percent, on the last quarter of each replay. The chosen depth is bold.

| Depth | deskdrop | globo | grocery | kuairand | rees46 | Synthetic |
| --- | --: | --: | --: | --: | --: | --: |
| 64 | 0.6 | **0.8** | 4.1 | 5.3 | **1.0** | 7.7 |
| 128 | 1.1 | 0.9 | 5.6 | 7.1 | 1.0 | 12.3 |
| 256 | **1.4** | 1.1 | **8.3** | **11.0** | 1.2 | **17.4** |

So two of five real logs save a fifth of the engine for 0.1 to 0.3% of recall, and the benchmark's log saves nothing.

## Changes with the same answers

| Change | CPU after / before |
| --- | --- |
| **A filter finds 256 cells' addresses, prefetches them, and reads them, in three loops** | A filter on 1 of 11 values: 0.74 on 7M items, 0.84 on 66M |
| The same without the prefetches | 0.88 on 66M |
| **No threshold search when all candidates are sorted anyway** | 0.97 |
| [No accidental inlining](../../decisions/requests/compile-time.md), which left a third of the code | 0.99 to 1.02 |
| Non-temporal prefetches of counters and IDs; prefetches into L2 | 1.18; 1.00 |
| All counters prefetched in one loop | 1.00 on both graphs |
| All IDs prefetched in one loop | 1.03 on 7M items, 0.95 on 66M |
| A list's entries prefetched one request ahead | 1.05, 1.01 |
| 32,768, 16,384 or 8,192 buckets for the summation instead of 65,536 | 0.96, 0.99, 1.04 |

The bold ones and the inlining stay. The filter's old loop had 24 instructions and a load per cell, so only about 7 misses were in flight. It still reads 2,800 cells,
and costs 2 plain requests. On pruned lists its hop reads more.

## The whole cluster

**On 10M nodes, 169e31a9 gives a fifth fewer responses per CPU-second than 0.5.1 (53f2f02).** The goal was twice as many.

    python -m benchmarks.serving --directory c
    python -m benchmarks.serving --directory c --python "$PWD/.venv/bin/python" --rate 60000 --rate 80000 --rate 100000 --seconds 5

Each commit built and tuned its own graph with the first command, one after the other, because concurrent builds had filled the disk. `FIRST_BUILD_MAX_DELAY` was 600 in both checkouts,
so that each built once. The second command ran three times per commit, alternately, on an idle AMD EPYC with 32 vCPUs and at most 3 s of vCPU wait per run.
The settings were the defaults, with 8 shards, routing clients, JSON and 1.85 events per request. No request or event batch failed.
After its build, 100 of 100 rankings of 169e31a9 equalled the reference. That check was skipped for 0.5.1, and recall was not compared.

| Requests/s | Commit | Responses per CPU-second | p50, ms | p99, ms | Median µs in request, main and other processes |
| --: | --- | --- | --- | --- | --- |
| 60,000 | 53f2f02 | 12,370; 13,178; 12,174 | 2.6; 2.4; 2.7 | 8.0; 8.0; 7.7 | 59.2, 17.3, 4.5 |
| 60,000 | 169e31a9 | 9,941; 10,972; 9,851 | 3.3; 2.7; 3.5 | 10.1; 9.5; 9.8 | 66.3, 27.0, 7.3 |
| 80,000 | 53f2f02 | 13,384; 14,342; 13,552 | 3.9; 3.4; 3.8 | 11.0; 9.2; 11.0 | 55.2, 15.0, 3.5 |
| 80,000 | 169e31a9 | 11,351; 10,758; 10,785 | 4.7; 5.8; 6.3 | 13.2; 15.7; 15.7 | 62.8, 24.1, 5.5 |
| 100,000 | 53f2f02 | 13,898; 14,383; 14,103 | 25.2; 16.2; 22.4 | 36.0; 34.9; 36.0 | 52.6, 15.3, 3.0 |
| 100,000 | 169e31a9 | 11,729; 11,053; 11,029 | 11.0; 14.8; 14.8 | 27.6; 33.9; 31.0 | 61.3, 23.9, 5.1 |

The ratios of the medians are 0.80, 0.80 and 0.78, and the ranges don't overlap. At 80,000 requests/s, the highest of these rates with a p99 under 30 ms in every run, a response costs about 19 µs more:
9 in the main processes, 8 in the request processes and 2 in the others, which now include the ingest processes. The causes are not isolated.
In [the untuned comparison on 1M nodes](default-serving-on-format-7.md#with-the-ring-and-changed-words), the request processes were equal.

One profile of `benchmarks.serving` on 1M nodes, without tuning, at 30,000 requests/s on the overloaded machine:

| Process | Kernels | Python, NumPy and Arrow | Linux |
| --- | --: | --: | --: |
| Request | 48% | 23% | 27% |
| Main | 28% | 55% | 9% |

The main processes took 102, 59 and 34 µs per response at 10,000, 30,000 and 50,000 requests/s, in runs that all had failures. So their cost at these rates seems to follow frames and segments, and not events.

## Not built

- **The ID in the counter's cache line** would remove up to 200 pages, or 12 to 20% of the engine. A counter has no room for it, a UUID would double the table, and a forwarded request's IDs are written on another server.
- **A cache of popular items' IDs or counters.** The most frequent 65,000 items are only 45% of the candidates, and counters change.
- **A bitmap of the items with a counter.** Only 26% of the candidates have none, and the bitmap is another random read.
- **No filtering of a value's own list,** 18% of a filter's reads. That is exact only while no attribute changes, which in production is never.
