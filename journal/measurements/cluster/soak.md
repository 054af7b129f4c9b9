# What grew across versions

**Problem.** `python -m tests.faults.soak --versions 150` exited with 1 ([design-review.md](../reviews/design-review.md)), and the causes
were guesses. We sampled one node of each role every minute: Python objects, growing containers, `mallinfo2` and threads.

| Growth | Cause | Change |
| --- | --- | --- |
| Controller memory | Dask's spans extension kept about 10 spans per version, without a limit. Its debug logs kept 1,000 task messages each. | No extensions, and logs of 10 entries |
| Worker threads | The default executor is sized by the machine's cores, and grew toward 32 at each new peak. | It follows `node.threads`. |
| Storage nodes' open files | aiohttp reuses the connection that has been idle longest, so a pool under traffic keeps its peak size. | It reuses the newest. |
| etcd memory | Probably the Raft log, of up to 10,000 entries | A snapshot every 1,000 entries, not 5,000 |
| Server and storage memory | No leak found. Over 6 minutes a server's live `malloc` bytes went from 74.5 to 75.2 MB, and its arenas from 95 to 137 MB. Python objects were level in both roles. | None |

All runs of 150 versions, on 3 cores of a busy machine, with etcd 3.4.16. Each cell has the means of versions 31-60,
91-120 and 121-150. The changes of run 2 were not measured apart.

| Run | Controller MB | Worker threads | etcd MB | Storage open files | Over 5% in the last fifth |
| --- | --- | --- | --- | --- | --- |
| 1. Before | 229, 234, 236 | 38.7, 39.1, 41.5 | 189, 217, 227 | 85, 90, 91 | Worker threads |
| 2. Dask, executor, snapshots | 223, 224, 225 | 35, 35, 35 | 197, 214, 218 | 122, 122, 130 | Storage open files |
| 3. Connection reuse | 223, 223, 225 | 31.2, 32, 32 | 192, 219, 223 | 112, 117, 109 | etcd keys, and three roles' disks |
| 4. Events on a schedule | 223, 226, 227 | 36, 36, 36 | 190, 214, 216 | 111, 107, 107 | None |

Other work landed between the runs: servers now stay connected to every relay, for example.

Run 3 showed a flaw in the benchmark. Its sender slept 0.2 s after each acknowledgement, so the amount of data followed the
machine's load. It now sends 5 batches a second. In run 4, each fifth after the first had 24,480 to 24,488 events per graph
and 364 to 365 keys. The criterion is unchanged, and the author of the fault checker reviewed the change.

Still rising in the last fifth of run 4: etcd's memory by 1.2%, after 8.6% and 3.6%, and the servers' by 1.5%.

## With the standby and etcd's checkpoint

One run of 150 versions on 510f855, 4 busy cores: all 65,805 responses were 200. Resident MB over each 30 versions were 3,343, 3,781,
3,889, 3,935 and 3,986 on the servers, and 681, 704, 708, 716 and 726 on the storage nodes. Neither had levelled off; we did not look for the cause.
