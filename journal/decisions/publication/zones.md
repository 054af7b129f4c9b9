# Zones, and the handover of a shard

**Problem.** Release 0.5.1 assigned servers to shards by name. With 3 shards and 6 servers listed as zones a, b, c, a, b, c, every shard's replicas shared one zone,
and losing it failed a third of the reads for 25 s. Stopping a shard's last replica did the same for 11 s, although another shard had three.

## Placement

One function, `count_colocated`, ranks a location by the copies that share its zone, and then its host. Without `node.zone`, a host is its own zone.

| Use | Rule | Rejected, by reasoning |
| --- | --- | --- |
| Shards | Balance the counts with the fewest moves, then exchange pairs of servers while that lowers the colocation | Dealing the servers in order of their zones: one new server would move most others. Counting only pairs in one zone: {a, a}, {a, b, c} is then as good as {a, c}, {a, a, b}. |
| Halves of a swap | Take a server whose zone has few of the first half, and many that keep serving. Wait for its download. | Taking the first to finish, as before: of {a, a, b, c}, that can leave {a, a}. With 4 replicas, the best rank is never unique, so one slow server holds nothing. |
| Build files | The second copy goes to a best-ranked worker. Workers send their zones with their heartbeats. | |
| Requests for another shard | The own zone ranks after "not slow", and before "least busy" | After "least busy": under load the near replica has a message outstanding, and would lose. |

A server that lags or is between two versions still forwards to a random current server. That path measures no latency, so a preference would keep a slow one's traffic.

## Lending a server

A shard without servers used to get a new version of the same graph, which every server loaded again. With one resident version that is a swap, for which a shard
without servers has no spare replica: by the rules of that time it would have waited 15 minutes. Now the controller changes one entry of the version's assignments,
and only that server unloads and loads. A report counts only if it names the assigned shard. Leases and the commit are unchanged.

One rule, `lend_servers`, covers three cases. It gives each shard two servers, or one if there are too few for that, and never takes a shard's last ready one.

| Case | How |
| --- | --- |
| All servers of a shard are lost | 5 s after their eviction |
| SIGTERM | The server reports `stopping`, and no longer counts. It keeps serving until another replica is ready, if one can come. |
| A swap with one live replica | The rule also applies to the pending version. Without a server to lend, the swap accepts 503s after 15 minutes, or after 1 if reads already fail. |

**Wrong guess:** that a stopping server could take part in new versions like any other. With a publication every 7 s, each one gave it back its shard before the lent server
had loaded it. After 20 s it gave up, and 5 of 5,723 calls of the Python client failed. New versions are now balanced without stopping servers.

**Found by the simulation:** a stopping server must not count a replica that is about to unload, and must stay if it is the announced version's only ready replica.
Without both, 1 of 60 runs had a shard without a server.

## Simulation

[The swap's simulation](swap-by-halves.md#simulation), with 2 shards and 60 runs per row. Each cell has the runs in which a shard had no server, and the longest sum of such times.

| Fault, during a swap | Servers | With the change | Without it |
| --- | --- | --- | --- |
| A zone is lost | 8, as a, b, c, a, b, c, a, b | **0** | 9, 34 s |
| The same | 8, as a, b, a, b, a, b, a, b | **0** | 50, 60 s. With zones for shards but not for halves: 23, 48 s |
| A zone restarts, pauses or is slow | 8 in three zones | **0** each. A slow zone held a publication for up to 829 s. | Not run |
| SIGTERM to all replicas of a shard | 8 | **0** | 60, 73 s |
| The same, with two resident versions | 4 | **0** | 59, 47 s |
| The same, with one | 4 | 60, 132 s: two servers can't swap two shards without a gap | 60, 1,006 s |
| All but one replica of a shard are lost | 6 | 17, 49 s. Median publication: 75 s | 59, 72 s. Median: 959 s |

In the last row, the gaps that we traced came from the 13 s in which the controller still counts dead replicas as serving.

## Fault campaigns

`python -m tests.faults.campaign --max-stall-seconds 3`, with 2 shards, on a machine with a load average of 35 to 100 on 32 cores. One run each.

| Options | Faults | Operations | Calls of the Python client during the faults | Violations |
| --- | --- | --: | --: | --- |
| `--zones --servers 4` | 8 kills, pauses and partitions of a whole zone | 81,730 | 10,090 | 0 |
| `--zones --swaps --servers 8` | 12 of those, each in a phase of a swap | 192,019 | 28,109 | 0 |
| `--fault-pattern _shard`, before the fix above | 4 kills of a shard and 4 SIGTERMs | 87,990 | 5,723 during the SIGTERMs | 5 failed calls |
| The same, after it | The same | 69,614 | 3,807 | 0 |
| `--swaps --config archive --servers 8` | 3 kills and a change of the shard count and back, with retractions and 5 rollbacks | 94,114 | 7,280 | 0 |
| `--zones --swaps --servers 8 --seed 1`, at 1eef0dbe | 6 faults of a zone | 185,173 | 25,311 | 0 |

The first four rows predate the ring of live events and the exchange of words. In the last row, the campaign twice took about 150 s to see a healthy status on every
server in turn, for a cause that we didn't find. No recommendation that we sampled from those periods had failed or was flagged.

The mutation `placement_without_zones` fails 145 calls. The check of failover missed `no_handover`, because the next publication came within the client's
10 s of retries. So `check_handover` forbids any 503. On the recorded histories, it finds 234 among 3,697 reads of that mutation, and none among the 12,626 of the fourth row.

**A bug that lending exposed.** With a shard down for 22 s, 5 of 789 reads of the *other* shard's users failed. The lent server forwards its requests while it loads,
and the receiver refused a whole batch if one user's shard was lost. It now answers such a batch by shard, and the same scenario passed. If the lost shard is silent
instead of dead, the batch can still exceed the forwarder's timeout of 1 s. We did not measure that case.
