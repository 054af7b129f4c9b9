# Overload, pauses and a slow replica

`python -m benchmarks.overload` on an otherwise idle AMD EPYC with 32 virtual cores: 200,000 untuned nodes, two shards, one request process per
server, no ingest, and `X-Request-ID` on every request. Plain clients choose a random server, so half of their requests are forwarded. Two
clusters ran at a time. **Each cell is one run.** The decisions are in [overload.md](../../decisions/requests/overload.md) and
[slow-replicas.md](../../decisions/requests/slow-replicas.md).

The capacity is the goodput of 300 closed-loop connections per server: 50,000 to 69,000 responses/s, and 35,000 to 49,000 with TLS.
A request that finds no connection fails in the client, and the generator opens at most 15,000 a second (1,500 with TLS). So at 10 times
the capacity, the servers saw 1 to 4 times.

| Client | Connections per server | Behavior |
| --- | --: | --- |
| Fixed pool | 1,800, used in rotation | A timeout of 2 s |
| Timeouts | Up to 8,100 | Closes its connection after 100 ms |
| Retries and hedges | Up to 8,100 | That, with two immediate retries and a hedge after 30 ms, without a budget |

## The first design (d02e60c)

Its queues held 20 ms while they shed, and connections got a tenth of the time. A cell has the goodput as a share of the capacity, and the p99 of the accepted
requests in ms, over all 4 s of the overload.

| Client | Route, protocol | 1.5 times | 3 times | 10 times | 0.5.1 at 3 times |
| --- | --- | --- | --- | --- | --- |
| Fixed pool | Routing | 0.87, 40 | 0.84, 40 | 0.81, 53 | 0.55, 55 |
| | Plain | 0.89, 67 | 0.92, 62 | 0.82, 85 | 0.74, 79 |
| | Routing, TLS | 0.84, 39 | 0.87, 55 | 0.72, 62 | |
| | Plain, TLS | 0.95, 79 | 0.98, 96 | 0.95, 99 | |
| Timeouts | Routing | 0.88, 15 | 0.97, 17 | 0.90, 30 | 0.80, 23 |
| | Plain | 0.80, 45 | 0.88, 42 | 0.86, 45 | 0.30, 31, and half failed afterward |
| | Routing, TLS | 0.84, 33 | 0.94, 36 | 1.04, 31 | |
| | Plain, TLS | 0.77, 82 | 0.88, 79 | 0.96, 67 | |
| Retries and hedges | Routing | 0.68, 62 | 0.64, 55 | 0.65, 57 | |
| | Plain | 0.64, 73 | 0.66, 70 | 0.75, 88 | |
| | Routing, TLS | 0.73, 92 | 0.88, 70 | 0.88, 79 | |
| | Plain, TLS | 0.68, 92 | 0.84, 82 | 0.91, 73 | |

After a pause of 0.3 s at half load, 0.5.1 had no goodput for the remaining 6.7 s with the second client. This design answered at the offered rate, with the third.

The run showed two faults. Accepted requests took about as long as the hedge delay, so many were answered twice. And at half load the p99 was
often 35 ms, because the batch interval had reached 16 ms: with the third client, up to 2.5% of the requests then failed without any overload.

## With forwarding in kernels (06b9f577)

Peers' requests get turns of 20 ms instead of 6, and an overloaded batch may have 64 requests instead of 128. Three clusters ran at a time. The cells omit the
overload's first second, whose p99 was 18 to 159 ms. The capacities were 49,000 to 57,000, and 41,000 to 51,000 with TLS. In parentheses is a variant
whose queue holds 5 ms while it sheds, instead of 10. Empty cells and the pause were not run.

| Client | Route, protocol | 1.5 times | 3 times | 10 times |
| --- | --- | --- | --- | --- |
| Fixed pool | Routing | 0.90, 18 (0.96, 15) | | 1.07, 32 (1.06, 26) |
| | Plain | 0.97, 40 (0.86, 27) | 1.07, 22 (0.88, 13) | 0.99, 28 (1.00, 23) |
| | Routing, TLS | | 0.86, 42 (0.80, 42) | |
| | Plain, TLS | 0.91, 27 (0.92, 42) | | 0.93, **55** (0.86, 42) |
| Timeouts | Routing | 1.00, 13 (1.02, 12) | | 1.12, 21 (1.20, 19) |
| | Plain | 0.83, 32 (0.84, 33) | 0.97, 26 (1.02, 30) | 0.90, 49 (0.91, 47) |
| | Routing, TLS | | 0.82, 35 (0.78, 37) | |
| | Plain, TLS | 0.88, **70** (0.87, 79) | | 0.90, **67** (0.82, 67) |
| Retries and hedges | Routing | 0.96, **51** (0.90, 44) | | 1.14, 24 (1.18, 22) |
| | Plain | 0.85, **73** (0.82, 70) | 0.93, **76** (0.86, 57) | 0.92, **65** (0.95, 40) |
| | Routing, TLS | | **0.74, 67** (0.60, 82) | |
| | Plain, TLS | **0.66, 85** (0.67, 82) | | **0.76, 65** (0.85, 67) |

The goodput is above 80% in 21 of 24 cells, and 14 also have a p99 under 50 ms. From 1 to 3 s after the overload, the p99 was 7 to 35 ms, and requests failed in one cell (0.5%).
The variant trades goodput for latency, within the noise of single runs, so the queue stays at 10 ms.

Nine of the ten misses have clients that open connections during the overload. We suppose, but have not measured, that the slow requests are those that
wait for a new connection, which gets a twentieth of the time, and are then answered through their hedge, which starts after 30 ms.

With one of four replicas five times slower, the p99 of two runs went from 15.1 and 15.7 to 15.7 ms for plain clients, and from 7.6 and 10.9 to 8.0 and 7.6 ms for the Python client. No plain request failed.

## The second design (f11a0ef)

Its queues hold 10 ms while they shed, batches follow the new rule for the interval, and connections get a twentieth of the time. It ran only on
**a machine with a load of about 28 on 32 cores,** so these figures don't compare with those above. The capacity was 49,400. The cells omit the overload's first
second, whose p99 is in parentheses. All are for routing clients without TLS.

| Client | 1.5 times | 10 times | At half load, 1 to 3 s afterward |
| --- | --- | --- | --- |
| Fixed pool | 1.04, 31 (39) | 0.88, 39 (51) | 13 and 37 ms, none failed |
| Timeouts | 0.99, 30 (30) | 0.73, 35 (67) | 33 and 31 ms, none failed |
| Retries and hedges | 0.81, 55 (79) | 0.69, 79 (92) | 65 ms twice, and 7% failed |

So clients that retry and hedge without a budget still miss the aims of 80% and 50 ms, and had not recovered after 3 s. We have not separated the machine's
share in that. At a load of 75 to 89, routing clients had a goodput of 0.93 to 0.97 and plain ones 0.49 to 1.09, with a p99 of 85 to 194 ms.

## One of four replicas five times slower

The replica's request process is stopped for 8 ms in every 10. The cells have the p99 in ms before, and from 1 s after that began.

| Clients | 0.5.1 | d02e60c, two runs |
| --- | --- | --- |
| Plain, through four servers of the other shard | 16.4, 19.1 | 15.1, 15.7, twice |
| One Python client at 1,500 requests/s, beside a load that keeps each replica half busy | 34.5, 39.5 | 30.5, 31.9 and 27.9, 9.1 |

0.5.1 passed too, so this case doesn't show a gain: the healthy p99 is that of the batch interval, which hides a delay of 8 ms.
`tests/api/test_client_routing.py` shows the rule on simulated servers, where the slow one keeps under 1% of the requests.

## Where the event loop's time goes

With plain clients, on a busy machine, by py-spy. The overloaded process still had batches of about 54 requests, so a batch now has at least 128.

| Share of the samples | Closed loop | 2.5 times that rate |
| --- | --: | --: |
| Ranking, for its own clients and for the peer | 28% | 24% |
| JSON | 7% | 7% |
| Sending responses | 32% | 16% |
| Reading requests | 5% | 7% |
| Fetching the readable sockets from epoll | | 6% |
| The rest, mostly the Python of each batch and message | 28% | 40% |

## Other costs

Side by side with 0.5.1 on a busy machine, three runs each.

| Case | 0.5.1 | d02e60c |
| --- | --- | --- |
| Sequential reads with `min_version` while the storage nodes are paused: p50 / p99 in ms, one run | 50.3 / 54.2 | 0.9 / 4.6 |
| A plain GET, CPU-µs of the request process | 31 to 38 | 36 to 39 |
| With a varying `User-Agent` | 99 to 107 | 35 to 39 |
| With 4,096 excluded UUIDs that the graph lacks, on 100 connections | 4,600 to 5,400 | 3,200 to 3,600 |
| The same on 8 connections | 2,700 to 5,000 | 2,100 to 4,000 |

**Wrong guess:** that Python's parsing was the cost of long exclusion lists. Kernels now take 96% of that request's time. Decoding the list takes 0.4 ms, and the
engine the rest, presumably for looking up each ID.
