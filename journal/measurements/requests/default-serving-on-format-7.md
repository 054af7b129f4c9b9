# Default serving on the new files, where nothing is pruned

`python -m benchmarks.serving --nodes 3000000 --rate 100000 --seconds 6` compared 53f2f02 with a63471c6, alternately, on one machine of 32 vCPUs: 8 shards,
default settings, routing clients and 1.85 events per request. Each commit built and tuned its own graph. Before every run, 100 of 100 responses equaled the reference.

| Run | Commit | p50 / p99, ms | Responses per CPU-second | µs in request, main and other processes | vCPU wait, s |
| --- | --- | --- | --: | --- | --: |
| 1 | 53f2f02 | 4.0 / 10.7 | 16,344 | 45.9, 12.7, 2.7 | 0.4 |
| 1 | a63471c6 | 16.7 / 36.0 | 13,845 | 55.6, 13.8, 2.8 | 0.2 |
| 2 | 53f2f02 | 200 / 499, with 11% refused | 10,137 | 64.5, 18.9, 4.5 | 65 |
| 2 | a63471c6 | 24.5 / 41.7 | 13,283 | 58.2, 14.3, 2.8 | 53 |
| 3 | 53f2f02 | 5.6 / 32.0 | 15,282 | 49.3, 13.4, 2.8 | 16 |
| 3 | a63471c6 | 8.2 / 32.9 | 14,665 | 52.2, 13.2, 2.9 | 0.2 |

[The last section](#the-cause) corrects the following. **A graph that fits is probably served more slowly than before.** Leaving out the second pair, whose host took CPU time away, a response costs 3 to 10 µs more in the
request process, and the median latency is higher. The ranges of all three runs overlap. The limit is [15.5 µs](request-roofline.md) without fusion and ingest.

The cause is not isolated. The candidates are different tuned values, the decoding of 4-byte entries and binary IDs, and the admission rule's accounting.
Above 70% of a core the batch interval doubles, which would turn a small rise in cost into that latency. Profile this before any other work on a response's cost.

The first start, import and build with a cold kernel cache also took longer: 354 s against 310, and in an aborted pair over 330 s against 207. The new kernels'
compilation is the suspect, because a [steady-state build](../build/steady-state-build.md) takes less CPU time than before.

## The cause

Three more alternating runs of 5 s on an AMD EPYC, with under 2 s of vCPU wait each:

| Requests/s | Commit | p50, ms | Responses per CPU-second | µs in the request process |
| --- | --- | --- | --- | --- |
| 60,000 | 53f2f02 | 2.2, 2.4, 2.4 | 13,266, 12,750, 12,734 | 54.6, 57.0, 57.0 |
| 60,000 | 983d3147 | 2.4, 2.4, 2.6 | 12,835, 12,757, 12,439 | 57.8, 58.0, 59.7 |
| 100,000 | 53f2f02 | 12.4, 22.4, 16.7 | 14,650, 13,949, 14,390 | 50.9, 53.5, 51.5 |
| 100,000 | 983d3147 | 8.0, 14.4, 15.7 | 14,653, 13,929, 13,773 | 52.1, 55.0, 55.2 |

- **The latency was no regression.** 100,000 requests/s put each process near 70% of a core, from which both commits doubled the batch interval up to 16 ms. The host's speed decided
  the side. Those intervals saved little: 4 to 7 times the batch size took 3 to 6 µs off a response. An interval now doubles only if that adds a third to the idle time:
  from 70, 81 and 91% of a core. That rule has run only in a simulated test, and the engine's changes below were not timed in a cluster.
- **The request process cost 2 to 7% more.** Both commits tuned the same values, and a plain request takes no hop. The engine alone was 3% slower, and the only function that grew by
  more than 1% of the profile was the writing of IDs, which now decodes them. We didn't isolate the remainder.

### The engine

Both graphs of 3M nodes had their tuned network, with files and live tables on huge pages, and batches of 24. The variants took turns on one core of an overloaded Ice Lake machine. Each figure is
one run's ratio of medians, over 40 or 80 slices of 6,000 requests. All variants of the new files returned the same bytes for 3,000 requests.

| Change | Against | CPU time |
| --- | --- | --- |
| 983d3147 | 53f2f02 | 1.03, 1.01, 1.04, 1.03 |
| Prefetches into L2 instead of L1 | 983d3147 | 0.99 |
| **Counters and IDs prefetched inside the loops that use them; a vector pass instead of the tie loop; one branch less** | 983d3147 | 0.97, 0.93, 0.94 |
| The same | 53f2f02 | 0.98, 0.97, 0.95, 0.97 |
| Also the next request's lists and queues, prefetched between the blocks of the summation | The row above | 1.07 |

The chosen changes were not timed one by one. In the profiles, against the unchanged functions, the counters gave about half of the gain, and the IDs about a third.
The last row [failed as before](request-roofline.md#what-did-not-work): the stall only moved into the summation.

### What stands in the way of twice the rate

27,000 responses per CPU-second allow 37 µs for all processes, and the cluster takes about 70. Without any ranking or formatting, Linux, Python and the main process would still take over 40:
in one local profile of 0.5.1 and one of 983d3147, kernels had 48% of the request process, Linux 28 to 34% and Python 14 to 18%.

Within the engine, the counters and other features of the 256 candidates take about 22%, list and queue reads 20%, IDs and JSON 17%, the summation 17%, selection 10% and the network 5%.
Cache misses dominate the first three: about 700 lines, at 18 to 29 ns each on that machine. So the next gains need fewer misses or fewer system calls, and not faster arithmetic:
a smaller counter, no counter read for an item that has none, and several requests per `recv` and `send`.

## With the ring and changed words

`benchmarks.serving --nodes 1000000 --set ranking.tune=false --rate 100000 --seconds 6`, in 8 shards, gave these responses per CPU-second in alternating runs. All 100 sampled rankings of each equalled the reference.

| Pair | 0.5.1 | 75311a01 | The main processes' µs per response |
| --- | --: | --: | --- |
| Quiet | 18,961 | 16,521 | 12.4 and 17.8 |
| The host withheld 140 to 320 core-seconds, and both refused requests | 12,309 | 10,381 | 18.5 and 25.2 |
| The same | 12,658 | 13,015 | 17.9 and 21.1 |

So a response probably costs a seventh more at 1.85 events per request. The request processes are equal, and the live state and ingest take the difference.
