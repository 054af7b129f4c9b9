# The workers' transfers

## Problem

Release 0.5.1 built 150M nodes in 442 s on 48 separate workers of 4 cores. `item-edges`, `user-edges` and `pagerank` were off the CPU for
87 to 92% of their tasks' time, and the build moved 1,445 GB at a fifth of the network's rate.

## Why an event loop could not receive

Python's `ssl` module returns one record of 16 KiB per call, and releases the GIL around each. Beside threads that compute,
every record waits for the GIL. Eight TLS connections on loopback, with both ends in one process on 4 cores, one run each:

| Receiver | MB/s alone | MB/s beside three busy Python threads | Its CPU-ns per byte |
| --- | --: | --: | --- |
| `SSLSocket.recv_into`, in threads | 792 | **116** | 2.2 and 5.4 |
| A kernel that calls `SSL_read` until its buffer is full | 1,953 | **1,504** | 1.1 and 1.0 |
| Also OpenSSL's read-ahead | 2,000 | 1,357 | 1.0 and 0.9 |
| Also a write buffer of 256 KiB | 1,647 | 1,236 | 0.9 and 0.9 |

So threads alone would not have helped with TLS. The last two rows gained nothing, and were dropped.
