# Choosing a replica

**Problem.** On 44 servers, one whose host stole 2.4 cores raised the cluster's p99 from 101 ms to 1.6 s. A silent server did less harm
than a slow one. Three mechanisms added load to a shard that had too much:

- The client chose by outstanding requests alone, and hedged without a limit.
- After a refusal or a hedge, it tried any server. One of another shard forwarded the request to the same replicas, at a higher cost.
- A forwarding server sent all messages to the replica with the lowest latency, and repeated each late one on every other replica.

## The rule

Clients and servers share `choose_replica`. A replica is slow if its mean latency exceeds 1.5 times the median of its shard, plus 0.5 ms.
The least busy of the others gets the request. A replica that was skipped 200 times gets one request, which measures it again.

| Option, by reasoning only | Why not |
| --- | --- |
| The fewest outstanding requests, as before | One client has so few that a slow replica often ties for the fewest |
| The lowest product of latency and outstanding requests | A replica that is three times slower wins whenever the others have three requests. Any share above 1% sets the p99. |
| A comparison with the fastest replica | One idle or near server would exclude all others. The median excludes at most half. |
| Probes by time | Four a second are 3% of the messages of a process that sends one per 8 ms |
| Pings as probes | They skip the ranking, so the replica in use would always look slower than those that are pinged |

## Budgets

Hedges have the budget that retries had: a tenth of the reads, with bursts. A server has one per shard, for hedges and for messages that a
replica has shed, which it repeats only on a replica that has shed none lately. Failover from a server that is silent or
unreachable needs no budget, because it moves load and adds none.

The client leaves a user's shard only while all its servers are down: unreachable, silent for 0.2 s, or refusing for another reason than
overload. A server whose `/readyz` is late keeps its shard in the client's routes. Before, overload removed it, and so sent its users to the forwarding path.
