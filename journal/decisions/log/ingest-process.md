# The write path, from the body to the acknowledgement

**Problem.** In 0.5.1, the process that applies events also decoded and committed them. A POST of one event cost 14 to 22 reads, and 7,000 a
second degraded the responses. On separate machines, the acknowledgement's p99 was 2.8 s at 2M events/s.

**Result.** Such a POST now costs a little under two reads. **The cluster's CPU per event in large batches is not halved,** and at 5M events/s
on one machine the p99 was still over a second before the last change, which is not verified.

"Busy" means 32 vCPUs at a load average of 25 to 120, where the same code takes up to twice the CPU time. "Idle" is another such machine.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where do writes run? | One ingest process per server, of 160 MB. It counts in the declared memory, so a server of 2 GiB loses much of its graph memory. | In the request processes: a large body would delay reads, and each would send its own commits. |
| How do bodies get there? | Many in one frame, at most every 8 ms, over a socket pair that a request process can replace by itself | A call per body on the control channel, which took 130 to 170 µs. |
| How are bodies decoded together? | A kernel decodes common JSON into one table, and gives no rows to a body that it refuses. Python then decodes that body alone, so every error keeps its text. | Joining the bodies for the Python decoder: units of timestamps and aliases are inferred per body. |
| What is a batch in the writer? | A range of a shared table, with its own outcome | One batch for all small bodies: a conflict with a deletion would fail the others. |
| What is shed? | The largest bodies, before they are decoded. Full commit queues also refuse large batches first. | A limit on the live state's lag. |
| How does a relay combine? | It joins the senders' bytes, and a kernel copies each row to its block. The format is unchanged. | Slicing sorted blocks in Python: 256 blocks of 13 senders are 10,000 slices. |
| Write IDs through the relay? | No. Each copy of a request would reject a commit that all servers share. | |

## A POST of one event

CPU-µs of all processes, with 1,000 closed-loop connections to one server. Two or three busy runs per row, each including the rows above it.
A read cost 59 to 69 µs.

| | Request process | Ingest process | Main process | Storage and etcd | All |
| --- | --: | --: | --: | --: | --: |
| 0.5.1 (one run) | | | | | 849 |
| The ingest process and the kernel | 85 to 86 | 28 | 9 to 10 | 36 to 42 | 164 to 175 |
| A repeated head skips the HTTP parser (no version is served) | 50 to 55 | 31 | 1 | 47 to 48 | 133 to 137 |
| A commit waits for a gap between arrivals; frames every 8 ms, not 4 (no version) | 47 to 52 | 24 to 25 | 1 | 24 to 27 | 101 to 106 |
| The same with a version | 46 to 49 | 25 to 27 | 7 to 8 | 29 to 30 | 112 to 120 |

The second change made the clients fast enough for the pacer to stop pacing, so commits became the largest part. The floor is about 15 µs of system
calls, and 25 for the commits and the idle cluster at this rate. The rest is Python, with no function above a tenth.

The ratio to a read was 1.04, 2.77 and 1.91 in three busy runs of the final code. Two windows of 2.5 s are a noisy measure: the first run's
reads were starved, and the second's POSTs probably met a merge, which takes 3 CPU-seconds.

**With a write ID,** one event costs 370 to 500 µs without merges, of which 155 to 230 are in etcd, which stores a key per ID. That is once per batch.
A sequential client gets one commit per `log.commit_interval`. Small Arrow bodies, and JSON with aliases, unknown keys or fractional timestamps, are still decoded alone.

## Where an event's CPU goes

`benchmarks.ingest --rate 500000 --batch-size 2000 --shards 2 --replicas 1`, in CPU-µs per event. Both versions ran at the same time on the busy
machine, three times per format. The table omits one pair per format in which 0.5.1 was starved: 3.97 against 3.95 with Arrow, and 33 against 4.0 with JSON,
where it refused most batches. Nearly all IDs are new, and under half of the events were merged by the end.

| | Arrow, 0.5.1 | Arrow | JSON, 0.5.1 | JSON | At 5M/s, idle, Arrow | Floor |
| --- | --: | --: | --: | --: | --: | --: |
| Request processes | 0.42, 0.41 | 0.30, 0.29 | 0.57, 0.77 | 0.36, 0.33 | 0.16 | 0.03 |
| Ingest processes | | 0.95, 0.87 | | 0.96, 0.91 | 0.45 | 0.1 |
| Main processes | 4.29, 3.60 | 3.85, 3.17 | 6.17, 5.79 | 3.94, 2.58 | | |
| Storage, with merges and tailing | 1.27, 1.32 | 1.30, 1.28 | 1.24, 1.44 | 1.28, 1.21 | 0.86 | 0.4 |
| etcd | 0.31, 0.32 | 0.36, 0.35 | 0.31, 0.40 | 0.34 to 0.36 | 0.09 | |
| All | 6.4, 5.7 | 6.9, 6.1 | 8.4, 8.5 | 7.0, 5.5 | | |

The floor counts 30 bytes per event, at 1 ns per byte for each of eight socket or disk transfers, one pass for validation and hashing, and a merge's compression.
The main processes now spend 80% in the live state's kernels. Step by step, on the busy machine:

| Step | Before, ns per event | After |
| --- | --: | --: |
| Decoding JSON | 1,510 to 1,640 | 205 to 390 |
| Decoding Arrow | 160 to 170 | The same |
| Combining at the relay | 142 to 204 | 102 to 141 |
| Merging, of which Parquet and zstd take 330 | 690 to 820 | The same |

**Wrong guess:** that the relay's encoding was a large part. It was a tenth of the storage nodes' CPU. At this rate, fixed costs decide: a commit
takes about 15 CPU-ms in the cluster, and a batch about 1 ms in Python with cold caches. Full groups of 4 MiB instead of 1 would halve the
commits, but the p99 at 1.4M events/s would then exceed the commit interval. That was not built. Comparing keys by words and a shortcut for plain IDs
saved 60 ns of the JSON kernel, and were not kept.

## Where an acknowledgement's time goes

Median and p99 in ms, by [commit_phases](../../experiments/commit_phases/sitecustomize.py). `benchmarks.log_writers` runs 40 writers over TLS that also
tail, with each storage node on 6 cores. One run of 30 s per column. In the first three, the host withheld 2 to 3 cores on average, as on the separate machines.

| | 2.5M/s, before | After | And storage reuses freed buffers | 5M/s, after, idle |
| --- | --: | --: | --: | --: |
| Gathering the senders | 21, 45 | 24, 51 | 26, 50 | 27, 47 |
| Combining | 31, 552 | 10, 138 | 7, 49 | 3, 30 |
| Upload and fsync | 50, 497 | 41, 295 | 40, 156 | 20, 82 |
| etcd | 18, 65 | 20, 78 | 17, 74 | 8, 37 |
| In the relay, with the wait for the previous commit | 213, 1,943 | 135, 910 | 115, 421 | 81, 251 |
| **Acknowledgement,** with the wait for the interval | 759, 3,608 | 383, 2,479 | 296, 972 | 204, 508 |

Page faults were about a sixth of a storage node's CPU. At 5M/s, the unmerged events stayed at 46M to 50M.

### Few servers at 5M events/s

Four servers on the idle machine, with unpinned storage nodes and no live state. One run of 14 to 20 s per cell. The log held every acknowledged event.

| p50 and p99, ms | One request per server | A backlog goes to the other relays, and buffers are reused |
| --- | --- | --- |
| `benchmarks.log_writers` | 1,635; 8.6% refused | 116 and 5,718; 0.7% refused |
| HTTP, Arrow batches of 2,000 | 1,844 and 6,016; 0.1% refused | 157 and 5,342 |
| HTTP, JSON batches of 5,000 | 225 and 1,956 | 155 and 1,346 |

A server's encoding, its transfer and the relay's commit are serial, which limited it to little over 1M events/s. The further senders cure the median.
The tail is probably the merges. Here each had four threads, and a thread holds the GIL for a fifth of its time, so two merges leave the relay none. Uploads took
up to 1.9 s, and a merge was no faster than with the single thread of the pinned runs. Live events are therefore merged in one thread now.
Two pairs of runs at a load average of 95 to 130 could not confirm that: their p99 was 4.1 s with four threads, and 4.8 and 6.9 s with one.

**What remains:** verify that on an idle machine. Five single-threaded merges did 3.2M events/s while cores were withheld, and about 7M otherwise. Merges in a
process of their own would remove both limits.

## A collapse on separate machines

Loopback hid that a request's transfer can outlast the silence timeout. [On 40 servers](../../measurements/cluster/150m-nodes-on-changed-words.md#what-broke), each such request was
sent again to another relay, and 12% of 2.5M events/s were acknowledged. Now a request of over 64 KiB is announced, so that the relay sends heartbeats while it arrives. A queue admits
what its last slow commit saved in a second, at least 2 MiB, and doubles that after each fast one. The two changes were only measured together. A longer silence timeout would
have delayed every failover, and a fixed small queue would refuse a single busy server's events at each election.

## Compact blocks

With 3 storage nodes and 4 replicas, a packed event of 31 bytes enters or leaves a storage node nine times. By that count, 2.5M events/s are 250 MB/s per node with the merges,
near the 340 that the small machines reach when idle. So a relay stores segments of at least 12,288 events in [compact blocks](../../../src/coengage/log/format/compact_blocks.py), with format version 4.

| Form, for integer IDs; one busy run | Bytes per event | ns per event: encoding; decoding | |
| --- | --: | --- | --- |
| **Varints, and IDs as a prefix and a number** | 13 to 14 | 83; 110 | One call for all blocks |
| LZ4 | 19 to 21 | 110; 30 | 256 calls, each of which waits for the GIL |
| zstd, level 1 | 10 to 12 | 280; 125 | The same, and too slow for a relay's serial commits at 2M events/s |

UUIDs gain only the record's 11 bytes. The effect on separate machines is not measured. Merges still share the relay's GIL.
