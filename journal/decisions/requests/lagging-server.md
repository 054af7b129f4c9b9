# What a server that can't read the log answers

**Problem.** With its main process paused, a server listed hidden items and deleted users in 432 of 432 similarity responses,
which had no flag. Recommendations had the flag, although a current server was one hop away.

Only the last option was built.

| Option | Why not |
| --- | --- |
| Refuse with 503 | When the storage nodes are down, every server lags, and all reads would stop. |
| Redirect with 307 | Behind a load balancer, clients can't reach a server's own address. |
| Fetch the hides from a peer, and answer locally | The paused main process is the only writer of the live state. |
| Proxy each request | One aiohttp call per recommendation would cost more than ranking it, on a server that may lag because it is overloaded. |
| Forward whole batches of recommendations, and the other reads as they are | Chosen. |

The receiver has its own port, authenticated like shard reads, and refuses if it lags too. So there is no second hop and no loop.
It checks its own lease, so a request without `min_version` is answered although the forwarding server has lost its lease.

A lagging server probes up to eight more servers twice a second, and spreads its reads over those that are current. Only the first
requests of an outage wait for a probe, for at most 0.5 s. Otherwise a storage outage would add a timeout to every request. A
receiver that sheds a batch, like one that doesn't answer, leaves it to the lagging server, which sets `pool_degraded`.

## Two later corrections

**Each read waited 50 ms in an outage of the log.** A read that finds no current server probes again, because one may just have caught up, and
those probes were 50 ms apart. Probing without any limit would saturate the process. Now the limit is on the mean rate, with bursts of 100, and
a read beyond it is answered at once, with the flag. So at a high rate, a server that has caught up can go unnoticed for 50 ms.

**Requests came back.** A server of another shard sent the lagging server's own users to their shard again. If that had no current replica, the
result had the flag anyway, at the cost of two more messages for a server that may lag because it is overloaded. Such requests now go only to the shard's other replicas.
A server without a lease still uses any current server, because it could not answer them itself.
