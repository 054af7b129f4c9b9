# Overload removes work

**Problem.** Release 0.5.1 shed plain GETs on open connections well, and little else. All figures are for one request process on loopback.

| Case | Result in 0.5.1 | Cause |
| --- | --- | --- |
| A pause of 0.3 s at half load, with clients that time out after 100 ms | No goodput until the load stopped | Each request then needs a new connection. The process accepted 4,500 a second, oldest first, from a queue of 4,096. So every client had gone. |
| 4,000 TLS connections within a second | The same | Handshakes of 0.6 to 4 ms ran on the event loop, oldest first |
| 1.5 times the capacity, with `X-Request-ID` | 47% of the goodput without that header | The thread that wrote refusals skipped those with an ID |
| 3 times the capacity | 66% of the capacity | The event loop still read and matched every refused request |
| Plain clients on 44 servers | A p99 of 3.2 s, and three times the messages | Forwarded requests were never shed, and hedges had no limit |
| Idle connections at `serving.max_connections` | Every new connection was refused | None was evicted |

## One admission rule

A process has three kinds of queue: its clients' recommendation requests, its peers' messages, and the reads that Python answers.
Each is served in turns of a few milliseconds, and has an `AdmissionRule`. That measures the rate at which the queue drains while it has
a backlog, and allows as many requests as drain in 20 ms. A larger backlog is shed once it can't end within 100 ms of its start.
While it sheds, the queue holds half as much: at 20 ms, clients hedged the accepted requests, and [the goodput fell to 65%](../../measurements/requests/overload.md).
Every 3 s it tries the whole length again, because closed-loop clients that fit it would otherwise be shed forever.

| Option | Why not |
| --- | --- |
| A fixed count, as before (512) | That is 13 ms of plain requests, but 130 ms of those that cost ten times as much, and it ignores the other queues |
| A cost model per request | It needs a parsed request, so the event loop would read all of them. It also misses a slow machine. |
| One queue for all work | A flood of expensive reads would get the time of the cheap ones. With turns, each kind keeps a share. |
| Serving a queue newest first | A connection's responses must stay in order. A short queue that admits the newest sockets bounds the wait as well. |

A queue of up to 128 requests is never shed, because one Python client keeps 100 outstanding per server.

Peers' requests get turns of up to 20 ms, which is longer than the clients' batches. Forwarding is cheap, so with equal turns a server would pass on more than
its peers can rank, and they would shed requests that have already cost two messages. The clients' queue measures the time that peers take, and shortens itself.

**Failure.** At first a backlog ended only when a turn found a short queue. A client that sent 250 pipelined requests, waited, and
sent the next 250 then looked like a standing queue, and was shed by a process that was idle in between. Now an empty queue ends it.

## Refusals without the event loop

If a response costs s and the event loop spends r on a refusal, k times the capacity leaves a goodput of (s - kr) / (s - r).
`recv` alone makes r about a tenth of s, so at k = 10 nothing is left. The event loop must therefore not touch a refused request at all.

Under overload it only fetches the readable sockets from epoll, which lists them in order of arrival. It reads the newest, up to the
queue's capacity. The others, and all whose clients have closed them, pass to a thread, which reads, decrypts, matches and refuses in
one kernel. An atomic word per socket says who owns it. The event loop never waits for the thread, so a thread without a core makes
refusals late, but not responses. What the thread can't finish, such as a write on that connection, returns to the event loop.

## Connections

Accepting a connection is cheap, and its transport, first request and closing cost about 200 µs. So the acceptor empties Linux's queue
into its own, serves the newest first, and closes those whose clients have gone. While requests keep the process busy, it gets a twentieth of the time.
With a tenth, clients that reconnect lowered the goodput to 77% in the worst run.
One connection that is served in time carries all later requests of its client, which is why the collapse ends. Under overload, a
connection's first request is refused if the connection is older than 20 ms, so that a wait in this queue doesn't count as service.

A client may half-close its connection and still read. Linux shows no difference, so closed connections are dropped only from a
backlog of 32 or more.

Handshakes run in one thread: begun ones first, and then the newest. The `ssl` module releases the GIL during them.

**After a burst,** the interval between batches stayed at 16 ms, because half load lay inside the band of utilization in which its limit
neither doubled nor halved. Halving it when the request rate had fallen was not enough, probably because the limit also overshoots while it grows. It now halves
whenever the additional batches, at 0.5 ms each, would keep the utilization below 70%. [Later](../../measurements/requests/default-serving-on-format-7.md#the-cause), longer intervals got higher thresholds.

## What remains

- A request that costs far more than ten plain ones still makes a turn long, because a batch has at least 64 requests.
- A lagging server forwards similar users, explanations and batches to any current server, which may ask the lagging shard again.
- Python parses a similarity or explain request before it can refuse it.
- Nothing was measured with more than two shards, where a batch needs many small messages.
