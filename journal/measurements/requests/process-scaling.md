# Several request processes in one server

**Problem.** With 8 request processes, each was 65% as efficient as a single one, in runs on different machines. The
target is 85%. The processes share only read-mostly memory and a listener, and take no lock.

## Method

`experiments/process_scaling.py` offers 17,000 requests/s per process to one shard of 10M nodes, with ingest. Efficiency is
the request processes' CPU per response with one process, divided by that with 8. Beside the load runs
`experiments/machine_probe.c`, which shares nothing with the cluster, so its slowdown is the machine's.

| Commit, machine | Processes | µs in request processes | p50, ms | Probe, ns per loop step | Probe, ns per load from 4 MB | Efficiency |
| --- | --: | --- | --- | --- | --- | --- |
| cb60d1c, older EPYC | 1 | 40.3, 33.5, 36.3 | 22 to 24 | 1.05, 0.83, 0.92 | 52, 38, 53 | |
| | 8 | 45.4, 43.4, 43.0 | 23 to 24 | 1.15, 1.08, 1.15 | 70, 62, 84 | 89, 77, 84% |
| c1302d1, Zen 3 | 1 | 32.5, 29.9, 30.1 | 22 | 0.74, 0.86, 1.00 | 38, 37, 39 | |
| | 2 | 40.0, 35.7, 31.7 | 16 to 22 | 1.30, 0.86, 0.88 | 73, 49, 44 | 81, 84, 95% |
| | 4 | 38.0, 37.8, 39.1 | 6 to 13 | 0.91, 0.98, 1.29 | 54, 67, 58 | 86, 79, 77% |
| | 8 | 42.9, 43.5, 43.9 | 2 to 5 | 0.89, 1.04, 1.06 | 55, 82, 55 | 76, 69, 69% |
| 42035e8, 15 cores of a shared Zen 5 | 1 | 33.6, 26.2, 28.7 | 20 to 22 | 0.65, 0.58, 0.67 | 149, 89, 97 | |
| | 8 | 42.9, 40.0, 42.5 | 1 to 5 | 0.66, 0.67, 0.69 | 148, 153, 137 | 78, 66, 68% |
| The final fix, same cores, minutes later | 8 | 35.2, 34.1, 33.1 | 22, 6, 16 | 0.73, 0.64, 0.68 | 157, 137, 132 | **84%** by medians; 74 to 102% |

Counting the whole cluster, whose fixed costs the processes share, the last row has 23,984, 24,835 and 23,671 responses per
CPU-second at a p99 of 37, 29 and 32 ms, against 19,070, 22,973 and 21,117 with one process. The peer, run in between on
the lists of an earlier build, had 1,003, 1,514 and 1,239: ratios of 23.9, 16.4 and 19.1. On this build's lists it had 1,072
to 1,248 in the row before.

## Two causes

**The machine.** On the idle machines, beside 8 processes and their 4 load generators, the probe's arithmetic is 6 to 30% slower and its cached
loads 36 to 120% slower. The virtual CPUs share cores and an L3 cache, through which every request streams 28 kB.

**Our batching.** The median latency of 2 ms gave it away: batching had turned off. The generator, like the connection
pools of many clients and proxies, reuses the connection that was released last. A process releases hundreds at once, so
it gets the next hundreds of requests and then none. Its batcher saw no arrivals late in the interval, and concluded that
its clients were waiting for responses. That had not happened at cb60d1c, whose slices were a quarter of the size.

| 5 processes, 80,000 requests/s, 30,000 nodes | µs in request processes | p50, ms |
| --- | --- | --- |
| Each interval judged alone | 41.7 | 1 |
| Always the full interval, which would slow closed-loop clients | 33.7 | 23 |
| Arrivals summed over intervals, with a decay of 0.8 | 33.7 | 21 |
| The same, only from about 50 requests per interval (42035e8) | 36.7, 34.7 | 16, 21 |

**Wrong guess:** that the threshold, meant to keep the quick reaction to a few waiting clients, was harmless. With 8
processes, batches never grew enough to pass it. There, a decay of 0.8 without a threshold cost 34.3 µs, one of 0.9 cost
32.6 and 35.5, and the full interval 35.7. The final fix always sums with a decay of 0.8, but only in a server with several
processes. Closed-loop clients still don't wait there: `wrk` with 16, 128 and 512 connections saw a median of 0.4, 0.7 and 2.9 ms.

## Judging the arrivals together

That fix was incomplete: at 50,000 requests/s, each of 5 processes still ran 63 to 127 batches a second instead of 40. One
process can get the early arrivals of many intervals in a row. The processes now keep their sums in shared memory, and
each judges the total. All six runs then had 40 batches a second. On the busy machine that saved nothing measurable (medians of
52 µs both ways), and the median latency rose from 18 to 24 ms. We kept it because, with several shards, every extra batch also sends messages.

On an idle Zen 3, 10M nodes, 17,000 requests/s per process, alternating, in µs of the request processes:

| Commit | 1 process | 8 processes | Efficiency | By medians |
| --- | --- | --- | --- | --: |
| 0.2.0 | 32.6, 32.2, 31.9 | 41.0, 35.1, 38.6 | 80, 92, 83% | 83% |
| 324171b | 31.7, 31.9, 28.2 | 34.7, 36.0, 36.4 | 91, 89, 77% | **88%** |

Counting the whole cluster, 8 processes have 115, 111 and 94% of the single one's responses per CPU-second.
