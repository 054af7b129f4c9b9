# The swap by halves

**Problem.** With two resident versions, half of a server's graph memory is empty between publications, and memory sets the number of servers.
Release 0.5.1 could serve a larger version, but only after every replica had failed to load it, and it switched as soon as one replica per shard was ready.
At 150M nodes, 16 of 48 servers were ready at that switch, and a quarter of the requests failed.

## Design

A server knows from [its declaration](../memory/declared-memory.md) whether a version fits beside the current one. If not, it downloads the files, and reports
`needs_unload`. The controller adds it to `unloading_servers`, in the same kind of conditional transaction as every other change of the publication.
Leases and the commit are unchanged.

| Rule | Why |
| --- | --- |
| Half of each current shard's live replicas keep serving, rounded up | With 4 replicas, one failure leaves a server. |
| Rounded down once the new version has every shard | With 3 live replicas, the second one swaps while the first can take over. |
| Only servers that have the files are selected, and only when every shard gets one | Slow servers swap last, and no server waits out of service for another shard's download. |
| Switch at once if the current version lacks a shard, and the new one has all | The serving half has failed. |
| Reject the version if it fails on all selected servers of a shard | It must not take the other half out of service. They reload the current version. |
| Take a shard's last server only if no other can come, or after 15 minutes | Publication must not stop, but a restarting replica is worth the wait. |
| In both modes, switch 15 s after half of each shard's replicas are ready | One slow server held a publication for 136 s, of which half of the servers needed 68. |

`serving.resident_versions` only sets the size for which versions are built. The swap itself has no mode, so it also covers a smaller server that
has just joined, and a version of release 0.5.1.

## Simulation

[swap_simulation.py](../../../tests/support/swap_simulation.py) drives the production state machines, with 2 shards. A download takes 5 to 15 s and a load 10 to 30 s.
Each run has two publications and one faulty server, which fails at a random time of the first. In 30% of the runs with a fault, the leader changes at that moment too.
A pause lasts up to 60 s, a restart takes up to 30 s, and a slow server takes 20 times as long. No version went backward, and every publication ended.

| Replicas | Fault | Runs in which a shard had no server | Longest sum of such times, s | Slower publication of a run: median, maximum, s |
| --: | --- | --: | --: | --- |
| 1 | None | 60 of 60 | 71 | 46, 52 |
| 2 | None | 0 of 60 | | 44, 50 |
| 2 | Lost | 60 of 60 | 66 | 935, 1,004 |
| 2 | Restarted; paused | 36; 36 of 60 | 36; 33 | 48, 97; 46, 80 |
| 2 | Slow | 0 of 60 | | 349, 789 |
| 3 | None | 0 of 200 | | 74, 85 |
| 3 | Lost; restarted; paused | 33; 32; 34 of 200 | 21 | 73 to 78, 117 |
| 3 | Slow | 0 of 200 | | 504, 922 |
| **4** | None | **0** of 200 | | 46, 52 |
| **4** | Lost; restarted; paused | **0** of 200 each | | 67, 88; 48, 106; 46, 91 |
| **4** | Slow | **0** of 200 | | 97, 110 |

With 2 or 3 replicas, a slow server holds the publication if it swaps first, because no second one may leave. We prefer that to a shard with one server and no fallback.

With two resident versions, 4 replicas and one slow server, the commit rule alone shortens a publication from a median of 89 s to 51, and the maximum from 100 to 61.

## Rejected, by reasoning

| Option | Why not |
| --- | --- |
| Switch as soon as half of the replicas are ready | Healthy replicas finish seconds apart, so every publication would briefly halve the capacity. |
| Delete the forwarding of reads, with the accounting that it was built for | We did, and restored it. At the commit, a load balancer's healthy servers are exactly those that have just lost the current version. All its requests would fail until its next checks. |
| Let the controller compare sizes, instead of the servers | It lacks the size of an earlier release's graph, and must know who has downloaded the files anyway. |
| Swap whole replica groups | The slowest download of a group would delay all of it. Groups only decide where a forwarded request goes. |

**Later changes.** [The halves span the zones, and a shard with one server borrows another](zones.md). A server's disk had to hold three builds, [until later](server-downloads.md).
