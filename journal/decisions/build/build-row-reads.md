# Reading remote rows

## Problem
Every task reads rows from every partition's file, several times a build: 64,000 (task, file) reads at 64 partitions, and about 1M at 256. The first build of 5M nodes took 263 s on 16 threads, although its CPU time would fit in 53 s. The top of the profile was `finish_task_switch` and futex wake-ups. One read mapped the file and made a dozen small NumPy and Arrow calls. Each call released the GIL, and with busy neighbors a read cost over a millisecond.

## Changes
All runs were single runs on a shared machine, so only large differences count.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| One kernel call locates the rows of all files; mappings are cached; products read rows by address | PageRank stage, 2M nodes, 4 threads (the two runs used different generators) | 46 s, 43 s of system time | 8.8 s, 5.7 s of system time |
| Workers keep freed memory (`mallopt`) | Whole build, 2M nodes, simultaneous runs | 72 CPU-µs per node | 65 |
| A hash table for the encoder's anchors, and a matrix product for codes | `encode`, 2M nodes | 18 CPU-µs per node | 10 |
| Second-level codebooks in 16 tasks | Training | 14.8 s (2M nodes) | 8.5 s (5M nodes) |
| Concurrent readers share one checksum pass, and a task runs where its partition is (measured together) | 5M nodes, 4 local workers | 81 s, 130 CPU-µs per node | 70 s, 101 |

## The product kernel
A term is one probe of a table in L1 or L2 and a share of a radix selection, so its roofline is about 3 ns. It measured 7.5 ns for PageRank and 10 to 15 ns for I-I on a loaded machine. Tables of 2, 8 and 16 times the term count, and keys interleaved with sums, made no difference that exceeded the noise. I stopped there, because the network bounds a cluster's build ([build-partitions.md](build-partitions.md)).

## Entry size
Superseded by [rows with a base code](large-build-costs.md#narrower-operand-rows).

An entry was a 32-bit index, an 8-bit weight code and, for I-I, a byte for the time step. A row now states its index width, and the code takes the remaining 6 to 8 bits. Up to 2^26 nodes of a type, that makes 4 bytes instead of 5, and 5 instead of 6 with the time step. The worst weight error grows from 4.5% to 7.2%.

## A false timeout
On separate machines, tasks failed with a 10 s read timeout inside a stage that took 7 s. When a body ends while reading is paused, aiohttp restarts the read timer on the pooled connection, and the next request on it fails at once. It reproduced on 7 of 150 body sizes between 1.5 and 7.5 MB. The connector now clears the timeout when it releases a connection.
