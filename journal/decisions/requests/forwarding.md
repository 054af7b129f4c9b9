# Forwarding in kernels

**Problem.** On 38 servers in 10 shards, request processes took [275 µs per response](../../measurements/cluster/150m-nodes-on-changed-words.md), of which
ranking had 41%. A process had 2,200 requests/s, and forwarded 110 a second to each of nine shards. So even with an interval of 8 ms, a message had 1.5 requests.
Python handled each at both ends, with a timer, a choice of replica, the event loop's TLS and up to two wakeups.
`benchmarks.forwarding` reproduces that on one machine.

## The roofline

A routed request needs one `recv`, one `send`, the ranking and the JSON. A message adds two of each system call, two TLS records, which are each encrypted and
decrypted, and 1.7 KB per request. With cold caches we estimated 8 to 10 µs for a `send` on loopback, 3 for a `recv` and 3 for a TLS operation. That is
35 µs per message, or 23 per request. A wakeup costs about as much as a whole message, so the design had to share wakeups as well as to remove Python.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pass the request's and the response's bytes through | A response has 4 to 10 KB instead of 1.7, and is encrypted and copied twice more. The receiver would choose the version, so a change of the shard count would need a second attempt. |
| Requests and replies on one connection, in one packet | At 0.44 of each per 4 ms, that saves 18% of the packets |
| Longer intervals | 16 ms gives 2.1 requests per message, and uses up the p99 |
| Spread messages evenly over the replicas | Each connection would carry one per 50 ms, which is after Linux's delayed acknowledgement. That adds a third packet. |
| Hedging, health and failover in kernels | Explanations and similar users need them in Python, so the rules would exist twice |
| **Kernels make the first attempt, and Python adopts every call that needs more** | |

## The design

- **A link** is an ordinary connection of the event loop, whose TLS session has memory buffers, like a client's. Between two frames, kernels read and write it.
  Python gets the rest: part of a frame, a write of over 16 KiB with TLS, another kind of message, or another version. Large messages bear that cost well.
- **The sender** keeps a call's records and message in one of 256 entries. Every 0.1 s, Python lists each shard's best links, and the kernel takes the first of the
  least busy. A call that is late, refused, lost or due as a probe becomes a `ShardCall`, with the same budget and rules as before.
- **The receiver** reads all readable links in one kernel, and ranks their requests as one batch.
- **While the batcher has an interval, no link wakes the process.** It polls them after each batch, and then every 2 ms while it expects replies, or else every 4 ms.
- **The permit** of [direct responses](direct-responses.md) now also covers flagged responses and request IDs. Before, a degraded pool put every request on Python's path,
  just when the server was short of CPU. A permit with that flag ends when the pool's time changes.
- The ranking is a kernel of its own, which Python calls between two small ones. So it is compiled once, and not once more for each caller.

**A mistake.** A permit with a flag first simply lasted 2 ms. A response could then keep the flag after its cause had ended.

## Results

Three alternating runs of `benchmarks.forwarding --nodes 500000 --rate 2200` on an AMD EPYC, beside other benchmarks on 32 cores. Mixed clients are half routing and half plain.
The parts were not measured one by one.

| Clients | CPU-µs per response, f55f7c04 | 06b9f577 | p50 / p99 in ms of the worst run, before | After |
| --- | --- | --- | --- | --- |
| Routing | 118, 124, 124 | 131, 127, 130 | 0.7 / 3.2 | 0.7 / 2.8 |
| Plain, 90% forwarded | 243, 243, 246 | **127, 119, 129** | 7.7 / 14.4 | 8.5 / 15.7 |
| Mixed; the latency is the plain ones' | 217, 229, 224 | **117, 118, 115** | 6.9 / 13.2 | 8.0 / 14.8 |

A forwarded request now costs what a routed one does, instead of twice as much. That flatters it: at this rate a routed request wakes its process, while
forwarded ones share batches of 8 ms. We did not compare them at a rate at which both are batched. With two saturated shards, where half of the plain requests are forwarded, the capacities were
49,000 to 54,000 for plain and 53,000 to 57,000 for routing clients.

**Routed requests became 5% dearer at this rate,** probably because a wakeup now makes three kernel calls instead of one. Other commits lie between the two.

In a profile of mixed clients on a busy Xeon, kernels had 50% of the time, Linux 20%, Python with its event loop 19% and OpenSSL 6%. That machine
made many calls late, so Python adopted more than it would otherwise.

## What remains

- A server that lags behind the log, or is between two versions, still [forwards through aiohttp](lagging-server.md).
- A pipelining client's responses complete out of order, and Python sends those.
- Messages that exceed a turn of 20 ms, and those of a version that the receiver doesn't serve yet, are answered one by one in Python.
