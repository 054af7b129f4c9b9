# A cluster of 304 nodes

## Problem

Every server polls etcd, every node renews a lease, and one Dask scheduler tracks all workers. The tests use about ten
nodes. `python -m benchmarks.cluster_size` checks membership, a build, a version switch, and the loss of a tenth of the
servers and workers during a build. After each switch, every live server must give the same response from the new
version, and the event count must be unchanged. The graph has only 100,000 nodes in 16 shards, and the load is 200
requests/s: this measures coordination, not capacity.

## Results

Both clusters have 3 storage nodes and 1 controller. etcd's figures are the sum of its 3 members.

**Local processes:** 100 servers and 200 workers, without tuning, in 42 GB. The 32 cores were shared with other work
(load average 57 before the start). All nodes were up after 45 s.

| Phase | Seconds | etcd cores | etcd requests/s | etcd MB/s | Controller cores | Requests |
| --- | --: | --: | --: | --: | --: | --- |
| Import and two builds | 58 | 1.19 | 521 | 0.74 | 0.18 | |
| Idle | 10 | 1.20 | 538 | 0.81 | 0.09 | |
| Build and switch | 14 | 1.11 | 586 | 1.37 | 0.24 | 5,054 of 5,054 correct |
| Build, 30 nodes killed | 26 | 1.04 | 505 | 1.02 | 0.22 | 5,107 of 5,107 correct |

**Machines:** 60 virtual machines of 2 cores with 2 servers and 3 workers each, and 4 of 4 cores for the rest. Tuning
was on, and is most of each build. Six machines were cut off by a partition, so their connections hung without a reset.

| Phase | Seconds | etcd cores | etcd requests/s | etcd MB/s | Controller cores | Requests in the first 60 s |
| --- | --: | --: | --: | --: | --: | --- |
| Import and build | 85 | 1.29 | 464 | 0.36 | 0.15 | |
| Idle | 10 | 1.23 | 456 | 0.08 | 0.12 | |
| Build and switch | 66 | 1.31 | 482 | 0.47 | 0.16 | 11,926 of 11,926 correct |
| Build, 30 nodes cut off | 123 | 1.22 | 431 | 0.45 | 0.15 | 11,855 correct; 13 timed out after 2 s |

On the machines, the requests ended before each switch, so only the local run has a switch under load. The controller
held 247 to 271 MiB. Each table is one run.

**Local processes again,** at 68d7d64 on an otherwise idle machine of 32 cores, one run. All nodes were up after 50 s. The
nodes are now killed during `item-edges`, when the build has files to lose. It restarted once, and the request for it
succeeded. The controller held 353 to 360 MiB.

| Phase | Seconds | etcd cores | etcd requests/s | etcd MB/s | Controller cores | Requests |
| --- | --: | --: | --: | --: | --: | --- |
| Import and build | 42 | 1.19 | 600 | 0.48 | 0.13 | |
| Idle | 10 | 1.09 | 554 | 0.08 | 0.05 | |
| Build and switch | 14 | 1.46 | 724 | 1.41 | 0.22 | 6,833 of 6,833 correct; p99 69 ms |
| Build, 30 nodes killed | 32 | 1.24 | 594 | 0.79 | 0.22 | 6,996 of 6,996 correct; p99 21 ms |

## What failed

- **Losing a tenth of the workers failed the running build.** It did so in all three runs that got that far, and the next
  build succeeded in the two that were not stopped. Locally, both copies of a build file were lost. With two random
  copies that happens to 1% of the files, so at this size it is certain. On the machines, one task failed five times,
  last with "worker disconnected"; we did not isolate why. The build now restarts by itself
  ([worker-faults.md](../../decisions/build/worker-faults.md)); only the local run was repeated.
- In an earlier local run, etcd reads timed out for several seconds on the overloaded machine. Of 5,054 requests, 853
  got 503 and 908 were flagged as degraded. None was wrong. That run reached its time limit during the last phase.
- The first local run never reached full membership. Its port range included a port that another program held. The
  benchmark now prints the absent nodes.

## Degraded responses while servers load

In 0.3.0, 4% of the responses around one build were `pool_degraded`, against none at 68d7d64. A repeat gave 27 of 6,833 and 11 of 7,111,
each within the 2 s in which all servers built their images. Polls of etcd were mostly prompt, but the servers' event loops stalled.
In one load, 204 stalls of over 150 ms lasted 58 s in all, of which 4% was CPU time and 14% a wait for a core.

**Wrong guesses:** less slack from shared polls; CPU saturation; and a thread at nice 10 that holds the GIL. With half of 64 servers at
nice 0, the halves had 55 and 52 stalls.

Sampling each thread's `wchan` found the cause. `MADV_COLLAPSE` calls `lru_add_drain_all`, which waits for other CPUs and other callers, while it
holds the process's memory map lock. Another thread then blocks in `mmap` or `mprotect`, evidently with the GIL held, because the event loop waits on a futex.
Since 2c8a659, an image made one such call per file, and a shard has hundreds of files, however small. A stalled server
also took its relay for silent, and failed over.

An image now makes one call per 32 MiB, and only the process that creates a live state makes calls for it.

| | A call per file | Now |
| --- | --- | --- |
| 304 nodes, one run each: degraded responses in the two loaded phases | 27, 11 | 0, 0 |
| Stalls of over 150 ms in those loads | 204, 126 | 0, 2 |
| 48 servers on 8 cores, alternating builds: stalls | 47, 68, 80 | 3, 9, 3 |
| Their sum, s | 12.7, 45.7, 31.8 | 0.7, 2.1, 0.8 |
| Degraded / refused responses, of about 4,400 | 104 / 0, 819 / 19, 832 / 135 | 791 / 782, 767 / 714, 358 / 0 |

The last row shows no gain. The machine had a load average of 60 to 76 then, and in five of the six builds etcd's reads took 1 to over 5 s around the
publication. We did not find out whether CPU or the shared disk delayed them. The later 304-node run (c830669) had the machine to itself, and the earlier one
shared it with light jobs. A third, on the busy machine, failed: etcd timed out for 70 s during the first build, before any server loaded a version.

## TLS handshakes keep etcd overloaded

Two local runs of 304 nodes for release 0.5.0, in which servers and workers left 4 cores to the other nodes.

On a busy machine, the first never reached full membership in 8 minutes, so priority is not enough. Each member held 1,700 to 2,800
descriptors, and its profile was led by P-256 and garbage collection. A hedge or a timeout cancels an attempt, which closes its
connection. The next attempt then costs a slow member a handshake, and the limit per client still allows 1,200 a second in all.

The second had `experiments/etcd-abandoned-reads.patch` (against 19363bf), which lets cancelled reads finish in the background. All nodes were up
after 70 s, and all phases passed their checks, with 100 failed registrations instead of 16,000. But while the second build ran, only
1,754 of 6,045 responses were correct and not degraded: 3,068 were degraded, 1,154 refused and 69 timed out. With 30 nodes lost, 203 of 6,048 were degraded.
The machine was also less busy, so the patch's gain is not isolated. Release 0.5.1 has [a variant of it](../../bugs/requests/handshakes-after-cancelled-reads.md).

## What limits the size

etcd's load hardly depends on the phase: it is polling, 1.5 requests/s per node at about 2.5 ms of CPU each on these
machines. If that stays linear, three members of 4 threads saturate near 3,000 nodes (an extrapolation). Ingest through
many servers is the earlier limit: see [full-load.md](full-load.md).
