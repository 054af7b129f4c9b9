# The `baseline` commit

Tag `baseline` is `83edcc77a13216154f583249a3f895fe7c2d1a54`: the first commit on which the whole lifecycle runs
with its benchmarks. It has no self-tuning, and a request is handled in Python up to the batch.

All figures are from one 32-core AMD EPYC VM, over loopback, while other jobs kept its load average near 24.
Later journal entries compare against this commit on an idle machine.

| Measurement | Command | Result |
| --- | --- | --- |
| Serving, 1M nodes, 2 shards, 10,000 requests/s and 18,500 events/s, all processes counted | `python -m benchmarks.serving --nodes 1000000 --shards 2 --rate 10000 --seconds 10 --peer` | 4,567, 4,918 and 4,783 responses per CPU-second; p99 46.9, 49.8 and 40.5 ms; no failure |
| The Redis peer in the same run | | 569 responses per CPU-second; p99 14.8 ms |
| Build, 1M nodes, 16M events, 4 workers | `python -m benchmarks.build --nodes 1000000` | 50.7, 43.0 and 53.3 s; 262, 229 and 244 CPU-µs and 7.8 kB of worker traffic per node |
| gowalla through `up`, `import`, `build` and HTTP | `python -m benchmarks.cluster_quality DATASETS/gowalla` (in release 0.4.0) | recall@20 0.1830, recall@200 0.4811; import 4.2 s, warm build 15.7 s |
| `coengage demo --exit` outside the checkout, nothing compiled yet | installed from a wheel, and from a git URL | 81 s and 78 s |

A few commits earlier, the same two servers saturated at 15,000 requests/s (p99 1.9 s). Of the 200 µs per request at
10,000 requests/s, 37 µs were etcd and the storage nodes: polling and commits, which don't depend on the request rate.
