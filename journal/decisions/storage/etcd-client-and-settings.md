# The etcd client and etcd's settings

**Problem.** Ingest must resume within 5 s of any failure, the active pool may lag by 1 s, and the storage nodes' CPU
counts against every response. Figures are from `python -m benchmarks.coordination` (in release 0.4.0), with etcd 3.4.16 and three members
on one 32-core machine with other load. CPU figures are single runs.

## Hedging instead of a timeout per attempt

A fixed timeout per attempt has no good value: 1 s uses up the pool's lag allowance on one paused follower, and 0.3 s
never completes a write on a slow disk. The client starts the next member's attempt after 0.3 s (reads) or 0.7 s
(idempotent writes), and keeps the earlier ones running. Other writes get one attempt and a distinct error.

| Fault of the leader | Seconds until the next write succeeds, 8 faults |
| --- | --- |
| SIGKILL | 1.46 to 1.51 |
| SIGSTOP | 1.41 (4 times), 1.46, 2.16, 2.16, 2.86 |

The floor is etcd's election timeout of 1 to 2 s.

## CPU

We guessed 0.5 to 1 ms per call in all. It is several times that, and grows with Go's thread count:

| `GOMAXPROCS` | Write, ms on the storage nodes | Linearizable read, ms |
| --- | --- | --- |
| 32 (Go's default here) | 8.1 | 4.7 |
| 2 | 6.7 | 3.7 |
| 1 | 4.7 | 1.9 |

The client adds 0.5 to 1 ms. `up` uses 1. Clusters on several machines use 4, a guess that leaves room for hundreds of
polling nodes; `node.threads` overrides it.

| Setting, cumulative, one thread | Idle CPU of three members, ms/s |
| --- | --- |
| Heartbeat every 100 ms | 72 |
| Heartbeat every 200 ms (kept) | 54 |
| Backend commit every 1 s | 44 |

The last gains 1% of a core, which single runs can't tell from noise, so it stays at etcd's default.

## Size

With 200 writes of 1 kB per second and one minute of history, the database was 16, 32, 35, 35, 35 and 35 MB after
minutes 1 to 6, and etcd's resident memory 91, 111, 117, 119, 119 and 121 MB. The directory went from 144 to 227 MB:
write-ahead log files are 64 MB each, and etcd keeps two and preallocates a third. That sets the default of 512 MiB of
reserved disk space.
