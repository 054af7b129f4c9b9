# The workers' transfers

The [row cache](row-cache.md) has replaced the broadcast, and [some files have one copy](single-copies.md).

## Problem

Release 0.5.1 built 150M nodes in 442 s on 48 separate workers of 4 cores. `item-edges`, `user-edges` and `pagerank` were off the CPU for
87 to 92% of their tasks' time, and the build moved 1,445 GB at a fifth of the network's rate. Reading the code gave four suspects:

1. One event loop per worker sent, received, encrypted and decrypted every byte.
2. Every row was read from its file's first holder, and a fetch waited for all holders. So the slowest machine delayed every task.
3. A worker's tasks shared its link equally. They all waited, and then all computed.
4. A task waited for each file's second copy before it wrote the next file.

## Reproducing it on one machine

`unshare --net python -m benchmarks.build_network LOG`: 1M nodes and 16M events, and 16 workers of 3 threads, each in a network namespace.
Token buckets limit their links to 7 to 17 MB/s each way, which is the spread of those 48 machines. 128 partitions give the same 2.7 tasks
per thread. Nodes use TLS. A launcher disabled the broadcast, which 48 workers don't use either, and lowered 0.5.1's threshold for
hedging an upload in proportion to the rate.

This kernel has no `netem`, so the only latency is that of the buckets' queues, up to 50 ms. Other work loaded the machine throughout.
The workers' CPU time includes the emulated network's. All "after" figures of this section lack the later changes to kernels and outputs.

### Where the time goes

One first build of each. The limit is the bytes that the used attempts transferred, over the sum of the links' rates. "Done" is when half
and 90% of the workers had finished. The shorter stages and `common` overlap each other, and `common` is one task that reads 53 MB.

| Stage | Limit, s | Before, s | Done | Sent, MB | CPU-s (event loops) | After, s | Done | Sent, MB | CPU-s (event loops) |
| --- | --: | --: | --- | --: | --- | --: | --- | --: | --- |
| `merge`, which also loads kernels | 0.7 | 14.0 | 13.3, 13.7 | 134 | 49 (7) | 5.5 | 4.6, 5.0 | 138 | 36 (3) |
| `aggregate` | 2.8 | 7.1 | 6.6, 6.9 | 642 | 35 (14) | 5.4 | 4.7, 4.9 | 562 | 26 (3) |
| `index` | 2.0 | 5.0 | 4.4, 4.6 | 486 | 26 (18) | 4.1 | 3.0, 3.5 | 414 | 18 (4) |
| `sample` | 2.5 | 5.6 | 4.9, 5.3 | 503 | 29 (15) | 4.6 | 4.4, 4.5 | 491 | 27 (4) |
| `item-edges` | 18.6 | 42.1 | 37.5, 38.8 | 5,462 | 214 (154) | 29.6 | 23.5, 26.4 | 3,978 | 106 (20) |
| `user-edges` | 6.5 | 14.6 | 12.1, 13.1 | 1,752 | 76 (55) | 11.7 | 9.0, 9.6 | 1,412 | 37 (8) |
| `pagerank` | 17.1 | 32.1 | 27.6, 30.3 | 4,167 | 156 (108) | 28.1 | 22.1, 23.7 | 3,800 | 102 (21) |
| `lists` | 2.9 | 9.2 | 6.5, 7.9 | 913 | 32 (18) | 7.2 | 5.4, 6.4 | 724 | 22 (4) |
| `common` | 0.3 | 13.5 | | | | 11.5 | | | |
| `encode` | 2.1 | 8.0 | 5.6, 7.5 | 669 | 31 (15) | 7.0 | 4.4, 5.6 | 563 | 27 (5) |
| **All stages** | 57 | **146** | | 15,594 | 677 (422) | **112** | | 12,897 | 427 (83) |

Tasks of the three products were on a CPU for 2 to 3% of their time, both before and after, because these links are 30 times slower than
the real ones. What matters is the distance from the limit: 2.1 times before, and 1.6 after. Half of the workers now finish within 1.3 times
the limit. The rest is the tail: with 2.7 tasks per thread, a stage ends with a few tasks that each need their worker's link for seconds.
Sent bytes beyond the used ones are duplicates, retransmissions and headers, which we did not separate.

### Each change's own gain

Seconds of the three products, and of all stages. Each variant is one run, made by patching the workers, at load averages of 34 to 85.

| Variant | Products | All stages | Workers' CPU-s |
| --- | --- | --- | --- |
| Release 0.5.1 | 90.8, 91.1, 88.8 | 150, 148, 146 | 700, 662, 677 |
| Only threads and the TLS kernel | 87.1 | 143 | 403 |
| **All changes** | **69.2, 70.4, 67.1, 69.4** | **109, 111, 105, 112** | **425, 345, 362, 427** |
| Without the queue: every transfer starts at once, at any holder | 77.4 | 130 | 426 |
| Without background uploads | 75.2 | 125 | 410 |
| Rows only from the first holder | 71.1 | 117 | 393 |
| Without the TLS kernel | 69.5 | 117 | 418 |

So on slow links, threads save CPU and the order of transfers saves time. **Wrong guess:** that the choice of the holder would gain most.
Its gain in the products is within the noise here, since a slow link also limits how many files its worker produces.

### Faults

| Seconds of all stages, one run each | No fault | One link at a tenth of the rate | From `item-edges` on: a worker that runs a tenth of the time | Paused | Killed, and not restarted |
| --- | --- | --: | --: | --: | --: |
| Release 0.5.1 | 146 to 150 | 148 | Not run | Not run | Not run |
| After | 105 to 112 | 110 | 108 | 110 | 109 |

## Why an event loop could not receive

Python's `ssl` module returns one record of 16 KiB per call, and releases the GIL around each. Beside threads that compute,
every record waits for the GIL. Eight TLS connections on loopback, with both ends in one process on 4 cores, one run each:

| Receiver | MB/s alone | MB/s beside three busy Python threads | Its CPU-ns per byte |
| --- | --: | --: | --- |
| `SSLSocket.recv_into`, in threads | 792 | **116** | 2.2 and 5.4 |
| A kernel that calls `SSL_read` until its buffer is full | 1,953 | **1,504** | 1.1 and 1.0 |
| Also OpenSSL's read-ahead | 2,000 | 1,357 | 1.0 and 0.9 |
| Also a write buffer of 256 KiB | 1,647 | 1,236 | 0.9 and 0.9 |

The last two rows gained nothing, and were dropped. `experiments/tls_receivers.py` repeats the first two with whole row reads. At a load
average of 87, it gave 364 to 412 MB/s against 170 to 226 beside the busy threads.
A Python that links OpenSSL statically exports no `SSL_read`, and uses the first row's path.

## Design

- **A transfer port with blocking sockets,** one thread per connection at both ends. It has the same handshake and TLS as the file service,
  and whole files are verified as before. It needs its own port, because an event loop can't hand over a TLS session.
- **One queue of reads per worker.** An idle peer takes the oldest transfers that it holds, from any task, up to 0.2 s at its measured rate.
  So small reads of several tasks share a request, a large fetch is split among both holders, and the oldest fetch ends first. That
  overlaps one task's computation with the next one's reads. Within a task, only the blocks after the first are prefetched, as before.
  We did not count requests.
- **A late request is repeated by the other holder,** once that is idle: after 1 s without progress, or after 0.5 s at under a fifth of the
  median peer's rate. The worker then avoids that peer for 5 s. That replaces the [reports of slow peers](worker-faults.md) to the controller.
- **Second copies upload in the background,** from the mapped file, to the first idle one of four candidates. The task's result gets their
  addresses when it is pickled, so no task ends before its copies exist.
- **A broadcast gets 90% of the memory, less three quarters of the tasks'.** The last quarter is what fetched rows would take. The limit had been
  the tasks' own memory. This is derived, not measured. Workers on one host each assume all of its memory.

Not built: more tasks than threads, which would exceed `task_memory`, and one copy of intermediate files, which would leave the queue no second holder.

## Open

[The steady-state build](../../measurements/build/steady-state-build.md) has runs on fast links and an idle machine.
The run on 48 machines has not been repeated. There the network's tunnel takes the workers' own cores, so bytes and CPU per byte will count more than here.
