# Shard reads in kernels, and what else release 0.3.0 made cheaper

**Problem.** 16 shards gave 64 to 76% of the 8-shard figure, and one shard 18 to 19 times the peer. The targets are 75% and
20 times. With 16 shards and batches of 62, `perf` gave 38% of a request process to Python, uvloop and kernel dispatch, 37%
to Linux and 20% to the kernels. [serving-results.md](../../measurements/requests/serving-results.md) has the final runs.

## Method

"Process" ratios compare request processes that ran different variants at the same time in one cluster, which works
because the wire format is unchanged. "Engine" ratios are medians of 60 alternating slices on one core, on 1.5M nodes,
compiled for AVX2. All engine variants returned the same bytes for 3,000 requests. "Idle" is a Zen 3 with 32 vCPUs; the rest
ran on 10 cores of a busy Zen 5.

## Design

- One epoll set holds all of a process's peer sockets. One kernel call receives frames, answers the reads among them and
  queues the replies. Another sends all messages of a round. Both handle partial reads and writes, so there is no second path.
- Fresh replies accumulate, with their arrival times, until they could complete a round. Python then handles them in one loop.
  A lagging reply, a refusal or a closed socket is handled at once, and so is the queue before a hedge or a choice of replica.
- The choice of replicas, hedging and timeouts stay in Python. By the profile, moving them too would save about 2% at 16 shards.
- asyncio connects and authenticates, and then hands over the socket. With TLS, it relays the plaintext through a socket pair
  to the same kernels. That adds a copy and two system calls per message at each end. We did not measure its cost.
- The answering kernel calls the engine through a C function pointer, because a direct call would compile the engine twice.

**Failure.** The first version crashed on its first real read: the engine's kernel had no C wrapper, and all
tests used a stand-in function. One test now uses the real engine.

## What each change gained

| Change | Measured on | CPU after / before |
| --- | --- | --: |
| Peer sockets in kernels (037f44c) | Process, 16 shards, batches of 37 to 50 | 0.91, 0.92, 0.93; 1.00 in an overloaded run |
| | Process, idle, 16 shards, batches of 203 | 0.93 |
| | Process, idle, 8 shards, batches of 312 | 0.95; 1.06 with `perf` attached only to the new code |
| Replies as addresses, without a Python buffer each | Not measured apart. Those objects were a fifth of Python's samples | |
| `vpermd` by name. In the pool's reader, LLVM had compiled the permutation lane by lane | Engine, 1 and 16 shards | 0.95, 0.96 |
| Entries unpacked by shuffles within 16 bytes | Engine, 1 and 16 shards | 0.98, 1.00 |
| Queues drafted and finished 64 stripes at a time, in the cache | Engine, 1 and 16 shards | 0.99, 0.97 |
| Head items demoted as vectors | Engine, `head_limit = 0.25` | 0.78 |
| A queue's free position found by vectors | Applying events | 0.84 |
| With small batches, only every fourth interval has a read in its middle | Process, 8 shards, batches of 16; tried with every eighth | 0.91 to 0.96 in eight runs |
| The processes of a server judge their arrivals together ([process-scaling.md](../../measurements/requests/process-scaling.md)) | 5 processes, six runs each | 1.00 |
| Storage keeps one relay and aligned commits ([log-commit-cost.md](../log/log-commit-cost.md)) | Storage and etcd, idle, 16 shards | From 3.2-13.4 to 1.9-2.1 µs per response |

The head limit is a lesson about benchmarks. It never showed in the engine's benchmark, whose graph has no limit. On 1M nodes,
tuning chose one, and its scalar loop with unpredictable branches took 18% of a request process.

## What did not work

- **Wrong guess:** that removing Python from the messages would halve an exchange. It saved 5 µs per request at 16 shards,
  which is 34 µs of an exchange's 170. That estimate had charged the exchanges with all the difference between 8 and 16
  shards. After the change, the difference was 5.7 µs in Linux, 3.7 in Python, 2.8 in kernels, 1.5 in main processes and up to 11 in storage.
- **Waiting for a round inside the kernel** (`experiments/wait-in-kernel.patch`, against 037f44c). Idle, 16 shards: 63.4 and
  63.6 µs without, 64.7 and 59.8 blocking in `epoll_wait`, 64.1 and 60.4 polling every 0.3 ms. A process sleeps only about 6
  times for the 60 messages that it receives per batch. With batches of 16, blocking gave 0.98 to 1.04.
- **The shard's own reply written in place** (fc23771, removed in 58e6742): 0.99 with one shard and 1.03 with 16.
- **Not built:** Unix sockets between servers on one machine. That would help this benchmark and no real cluster.

## Low rates

At 5,000 requests/s, 8 shards give a quarter of their best figure. A batch of 16 costs 2.4 ms on the idle machine, because each of its
seven wakeups starts with cold caches. On the busy machine Python has 41% of that, Linux 34% and the kernels 20%, spread
over many functions. The changes above gained 18% (on different machines). The rest needs longer
batches or fewer shards: one shard gives 11,450 to 14,700 at that rate.

## Reverted in release 0.5.0

With replicated lists, a routed request sends no message, so the peer sockets are asyncio's again. That removed about 400 lines.
The revert was not measured alone. By the table above, it costs 7 to 9% of a request process that needs rounds. With sharded item IDs at 100,000
requests/s, a request process now takes 55 µs per response against 47 (one run each), which also includes shorter batches and the new engine
([serving-efficiency.md](../../measurements/requests/serving-efficiency.md)).
