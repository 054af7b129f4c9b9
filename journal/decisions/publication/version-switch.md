# The version switch

**Problem.** A plain HTTP client behind a load balancer must never see a version go backward. If servers switch whenever
they notice a commit, one that is slow, paused or cut off still answers from the old version. Reading etcd before every
batch is safe, but a linearizable read cost the three members about 3 ms of CPU here, as much as dozens of requests.

## Design

A read of the publication gives a server a 5 s lease, timed from when it sent the read. The controller proposes a
version, waits until it is ready, and announces the switch. A server that sees the announcement drops its lease,
acknowledges, and confirms each batch with a read. The controller commits when all have acknowledged, or 5.5 s after it
saw its own announcement.

| Choice | Alternative | Why |
| --- | --- | --- |
| Reports have no etcd lease. Only the controller deletes them, and counts its deletions. | Leased keys | A leased key can appear, grant a lease and be revoked between two polls of the controller, unseen. The count also tells a new leader to wait. |
| One report per process | One per server name | A restarted server would acknowledge for a predecessor that is only paused. |
| Commit a slow switch after one lease time | Abort and retry | A server that always acknowledges too late would block publication forever. The price is up to 5.5 s of confirmed reads if a server dies after it reported ready. |
| "Mapped", then "ready" | One state | Replay reads rows from peers, so after a full restart every server would wait for the others. |
| Servers read each other's reports | The controller publishes routes | Servers can restart while no controller runs. |
| Poll one empty key, then read only what changed | A watch | A lease needs a linearizable read anyway. |

These alternatives were rejected by reasoning, and not built.

## Simulation

`tests/controller/test_simulation.py` drives the production state machines through 10,000 seeded schedules: 63,149 faults,
33,890 commits, 82,694 evictions and 12,401 writes refused by the fence or the compare-and-swap, with no violation, and
recovery in every schedule. Each of 11 rules, removed from the source, gives a violation. Nine show within 70 schedules;
"no lease without a report" needs 383, and the margin for clock rates 4,368. The former needed 4,703 until we added a
fault in which reads succeed and writes fail. The simulation models etcd and the I/O around the state machines;
`test_publication.py` and `test_lifecycle.py` cover the real ones.

## Cost

`python -m benchmarks.version_switch --servers N` (in release 0.4.0), on 32 cores shared with other jobs (load average 15 to 35), so CPU
figures are noisy. The runs were not alternated. The 300 agents share 10 processes, which are nearly saturated during a switch.

| Servers | Idle poll | Idle etcd (cores) | Idle agent (ms/s) | Switch (s), 3 runs | Without a lease (s) | Slowest confirmation (ms) | Switch with 10% dead (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.5 s | 0.18, 0.24 | 4.4, 5.0 | 0.73-0.90 | 0.06-0.10 | 29 | 8.9, 9.2 |
| 10 | 1 s (chosen) | 0.15 | 2.8 | 1.27-1.35 | 0.01-0.02 | 14 | 9.4 |
| 300 | 0.5 s | 2.06 | 4.5 | 10.4-12.1 | 1.4-1.8 | 185 | 11.4 |
| 300 | 1 s (chosen) | 0.95 | 2.5 | 9.9-10.2 | 0.8-1.3 | 54 | 11.3 |

Servers first polled every 50 ms for as long as a candidate existed. Backing off while nothing changes cut etcd's CPU for
the 9 s switch from 7.6 to 5.3 s, and the agents' from 3.2 to 1.6 s. Every server reads every report, so a switch costs
O(servers²): 34 CPU-seconds in etcd at 300. Well beyond that size, the controller would have to summarize the reports.

## The wait for confirmations

On separate machines, requests without `min_version` waited about 0.1 s at a switch ([publication-latency.md](publication-latency.md)).
Each confirmation also read all changed reports, while every server was changing its own. Three changes, measured only together:

- During a switch, a server reads only the publication, and the reports every 0.5 s. Such a read may grant a lease, because an unchanged
  `eviction_count` proves that the server's report still exists.
- A read without reports can't miss the server's acknowledgement, so that is not written twice.
- Requests that arrive during the read that grants the new lease are answered under that lease. They used to wait for two more round trips.

The simulation has the same schedules and counts. It also checks the last rule, whose removal shows in 12 schedules.

[switch_wait.py](../../experiments/switch_wait.py) runs real agents and storage nodes on 8 cores of a busy machine, with an emulated round trip of 4 ms. It serves no
requests, so the figures are the wait alone. Each is the median of 6 switches, and the runs alternated.

| ms | 16 servers, before | After | 64 servers, before | After |
| --- | --- | --- | --- | --- |
| Time without a lease | 89, 68, 88 | 80, 70, 84 | 246, 218, 181 | 138, 201, 158 |
| Mean wait in that time | 35, 33, 36 | 25, 25, 26 | 151, 169, 159 | 52, 104, 61 |
| Longest wait | 59, 59, 66 | 47, 48, 56 | 358, 361, 344 | 175, 262, 180 |
| p99 of the wait over 10 s | 0, 0, 0 | 0, 0, 0 | 163, 171, 148 | 37, 96, 50 |
| That p99 in the worst switch | 31, 0, 0 | 0, 26, 14 | 185, 200, 286 | 80, 140, 76 |

64 agents and etcd share the 8 cores, so that case is probably bound by CPU. It would still miss 50 ms, and separate machines were not measured again.

Rejected by reasoning: overlapping reads, one per 10 ms batch, would ask 6,400 reads/s of etcd at 64 servers, which is about 16 cores. A handover at an
agreed time needs no reads, but the 10% margin for clock rates leaves a gap of 75 ms after the 0.75 s announcement.

## Resources across versions

`python -m tests.faults.soak`: 50 versions in 10 minutes, about 800 events/s with new users and items, 33,479 plain HTTP
responses and no refusal. Means over each 10 versions, summed over a role's processes:

| | 1-10 | 11-20 | 21-30 | 31-40 | 41-50 |
| --- | --- | --- | --- | --- | --- |
| Server memory (MB) | 2,634 | 2,984 | 3,095 | 3,129 | 3,182 |
| Storage memory (MB) | 490 | 506 | 514 | 520 | 522 |
| Worker memory (MB) | 587 | 607 | 608 | 612 | 613 |
| Controller memory (MB) | 220 | 223 | 226 | 228 | 230 |
| etcd memory (MB) | 154 | 168 | 178 | 188 | 198 |
| etcd database (MB) | 0.6 | 1.2 | 1.4 | 1.4 | 1.5 |
| etcd keys | 253 | 314 | 295 | 265 | 263 |
| Disk without etcd (MB) | 71 | 92 | 84 | 79 | 76 |
| Server open files | 362 | 370 | 373 | 381 | 384 |

The run fails the benchmark's limit of 5% growth in the last period, on etcd's memory and database. The likely cause of
the former is the Raft log, which etcd keeps in memory until its snapshots: three members that only received puts grew
from 146 to 197 MB over the first 12,000, and to 209 MB over the next 16,800. Server memory and open files still rise by
1 to 2% per period. Only a longer run can tell filling pools from a slow leak.

An earlier run at seven times the event rate had builds longer than the refresh interval, so its history window was not
steady. It failed the limit on etcd keys and storage disk, and 538 of 54,472 plain requests got 503 (the library client
had no failure). Their cause was not recorded; the benchmark now prints it.
