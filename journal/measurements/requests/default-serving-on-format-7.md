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

**A graph that fits is probably served more slowly than before.** Leaving out the second pair, whose host took CPU time away, a response costs 3 to 10 µs more in the
request process, and the median latency is higher. The ranges of all three runs overlap. The limit is [15.5 µs](request-roofline.md) without fusion and ingest.

The cause is not isolated. The candidates are different tuned values, the decoding of 4-byte entries and binary IDs, and the admission rule's accounting.
Above 70% of a core the batch interval doubles, which would turn a small rise in cost into that latency. Profile this before any other work on a response's cost.

The first start, import and build with a cold kernel cache also took longer: 354 s against 310, and in an aborted pair over 330 s against 207. The new kernels'
compilation is the suspect, because a [steady-state build](../build/steady-state-build.md) takes less CPU time than before.
