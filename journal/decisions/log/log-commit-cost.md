# The CPU cost of commits and polls

**Problem.** Storage and server CPU count against a request's 25 to 45 µs. At 20,000 requests/s, a server also ingests
37,000 events/s, and must acknowledge within 250 ms.

**Wrong guess.** From loops that run warm, I estimated 7 ms per commit, and gave every server its own commits and
polls, as designed (commit b6d625e). It measured about 40 ms, polls included. An operation that runs a few times a second
on a virtual machine starts with cold caches and idle cores. CPU-ms per operation, 50 ms apart, on a shared machine:

| Operation | Caller | Storage process | etcd, 3 members |
| --- | --- | --- | --- |
| `asyncio.to_thread` | 0.5 | | |
| Synced put of 200 kB on one node | 1.7 | 4.5 | |
| Read of 10 ranges | 1.8 | 2.4 | |
| Linearizable read | 1.6 | | 4.5 |
| Transaction of 5 puts | 1.6 | | 11 |

So the number of operations had to fall, not their size.

## Options

- **A longer interval.** 150 ms is already what the latency target allows.
- **Appending to one file** takes 0.8 ms, against 2.9 ms for create, fsync, rename and directory fsync. That saves 6 ms
  of 40, and needs recovery of torn writes. Not built.
- **A relay** (chosen, commit fdeea3d). Servers keep two WebSockets to the first storage node that answers. It combines
  their groups into one commit, and tells each server how late it was, so that all send at the same moment. It also polls
  etcd once for everyone, and returns each server's blocks with the descriptors.

The relay is only one more writer and reader. A server that gets no answer in 0.5 s commits by itself. The relay's
transaction requires each sender's epoch to be unchanged, so a paused relay can't commit the group later, after its
user's deletion. If it had committed already, the group was in the log twice, until the fix at the end of this entry.

CPU-ms per second of writers, tailers and storage nodes, without HTTP ingest and live state, at 37,000 events/s per
server. Single runs on a shared machine; idle etcd took 70 to 95:

| | Commits/s | Writers and tailers | Storage, merges included | etcd | Total | Acknowledgement p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 8 servers, direct | 53 | 528 | 1,064 | 756 | 2,348 | 345 ms |
| 8 servers, first relay | 13 | 211 | 627 | 245 | 1,083 | 208 ms |
| 8 servers, relay | 7.3 | 148 | 350 | 150 | 647 | 223 ms |
| 1 server, direct | 6.9 | 95 | 98 | 176 | 369 | 166 ms |
| 1 server, first relay | 6.9 | 60 | 153 | 174 | 388 | 194 ms |

The relay gains nothing with one server. The first relay timed out on its first request, because PyArrow imports pandas
on first use, and that split the servers over two relays. The third row also lacks the 300 single-event commits that
preceded the other runs, so it slightly overstates the gain. Events reached the tailers 213 ms after their commit at p99.

What remains is about 30 ms per commit for the whole cluster, and about 1 µs per event, half of it compaction.

## Pacing

A fixed interval limits a sequential client to 7 batches a second, and so does a token bucket once its burst is spent.
The writer instead checks whether waiting helped. If no batch arrived during a wait, the next 1, 4, ... 256 commits are
immediate. A sequential client takes 13 ms per commit on average. Groups of 1 MiB are committed at once, without the
relay. Live events, backfill and directives have separate queues.

## Polling

etcd reads a whole range before it filters by revision, so polling the catalog costs in proportion to its size. Each
commit also writes its descriptor to one of four keys per writer, and increments a counter. A poll reads only those
keys. If it finds fewer descriptors than the counter has advanced, it reads the catalog.

## Peak ingest

`python -m benchmarks.ingest --seconds 20`: 1.4M events/s as Arrow batches of 5,000, open-loop, 4 servers that also tail
the log, and 3 storage nodes on one otherwise idle 32-core machine. Three alternating runs; no batch was refused or lost.

| | p50, ms | p99, ms | Storage, cores | etcd, cores |
| --- | --- | --- | --- | --- |
| `baseline`: groups of 2 MiB, no relay | 121, 106, 117 | 255, 205, 673 | 1.29, 0.65, 0.92 | 0.25, 0.23, 0.23 |
| Groups of 1 MiB, relay | 67, 61, 67 | 172, 152, 164 | 0.90, 0.93, 0.98 | 0.34, 0.29, 0.31 |

At this rate, groups fill before the interval ends, so only polls use the relay.
With 8 servers, most groups stay below 1 MiB; one run on a busy machine gave a p99 of 224 ms.

## Second pass

CPU-ms per second on a local cluster of 100,000 nodes, with HTTP ingest in batches of 2,000 and the live state, but
without requests. Single runs of 10 to 15 s on 4 shared cores. Each row includes the changes above it.

| | Storage | etcd | Main processes | Request processes | Acknowledgement p50, p99, ms |
| --- | --: | --: | --: | --: | --- |
| 8 servers, 148,000 events/s, packed blocks | 581 | 389 | 675 | 98 | 21, 155 |
| Aligned commits, 200 ms apart | 310 | 161 | 442 | 84 | 134, 242 |
| Control channel, polls within commits | 136 | 171 | 482 | 64 | 137, 254 |
| 1 server, 37,000 events/s, packed blocks, under a profiler | 131 | 122 | 109 | 23 | 86, 190 |
| Aligned commits, 200 ms apart | 90 | 129 | 95 | 22 | 139, 239 |
| Control channel, polls within commits | 77 | 102 | 82 | 13 | 128, 239 |

A merge is due only every 45 s at 8 servers, so these windows hold one or none. That probably explains most of the fall
from 310 to 136. A run of 45 s on the final code gave 258, 211, 520 and 67, with a p99 of 275 ms.

- **Aligned commits.** The median of 21 ms gave it away: with nine batches a second, a server often saw no second batch
  during its wait, concluded that waiting was useless, and committed alone. The relay now reports whether waiting helped
  any server, and all then keep its schedule. The price is the acknowledgement's median.
- **Control channel.** A batch of up to 256 KiB goes from the request process to the main process in one frame, instead
  of through aiohttp, uvicorn and FastAPI.
- **Polls within commits.** A transaction is linearizable, so the relay's commit also reads the recent descriptors.
- **Not adopted:** `GOMAXPROCS=1` saved a fifth of etcd's CPU, but would limit a member to one core. Three members without
  clients take 32 to 42 CPU-ms per second, a read 2 ms and a write 4 ms.

## The relay saved some groups twice

`test_log_survives_the_loss_of_each_disk_in_turn` had failed once, and data loss was suspected. With four copies on two
cores it failed in 4 of 12 runs, always with 100 rows too many. The relay had committed a group after its sender's
timeout, and before the sender's own commit.

The relay's transaction now changes each sender's epoch key exactly as the sender's commit would. The sender's fallback
then looks like a retry, and returns the relay's offset. The test then passed 24 of 24 such runs. A server of the
earlier protocol would mistake that key for its next group's commit, so the relay's paths have a new version.

An import stored 10% of its rows twice. The client hedged after 3 s of silence, which backpressure makes common.
It now probes `/healthz` while a large backfill batch waits, and hedges only after 2.4 s without an answer.
`python -m journal.experiments.ingest_pauses` pauses each of five nodes for 10 s. In one run, the slowest batch took 2.6 s, and
none of 72M rows was repeated.

## Third pass: many servers with few batches

`python -m benchmarks.ingest_cost --seconds 30` gives CPU-ms per second of storage, etcd and the servers, without requests.
Three alternating runs on 3 cores, 277e77d against 1ed4acf:

| Servers | Events/s | Total before | Total after | etcd before | etcd after | Acknowledgement p99 before, after, ms |
| --: | --: | --- | --- | --- | --- | --- |
| 16 | 2,000 | 447, 372, 358 | 293, 286, 309 | 145 to 157 | 84 to 94 | 27 to 58, 53 to 78 |
| 16 | 60,000 | 1,130, 1,188, 1,021 | 613, 632, 585 | 245 to 285 | 90 to 97 | 71 to 77, 249 to 256 |
| 1 | 37,000 | 349, 282, 296 | 230, 266, 328 | 89 to 103 | 65 to 84 | 238 to 243, 229 to 234 |

With one server, the total is within the noise: one run on each side has 60 more in storage, probably a merge.

- **The relay decides on alignment.** With two batches a second, a server rarely saw its own wait help. It then committed
  directly, and so never heard from the relay again. Each server now uses the relay at least once a second, and the relay
  checks whether a batch of *any* server arrived during a wait. A commit also waits until no request has come for 12 ms,
  instead of 20 ms in all. Alone, in single runs on 16 servers: 24.5 to 5.0 commits/s and 1,369 to 901 at 60,000 events/s,
  and 9.3 to 5.1 commits/s and 1,741 to 1,619 at 240,000. The price is the latency in the table.
- **Spreading ends.** One burst above 24 MB/s spread the servers over three relays until ingest nearly stopped. The limit
  is now 32 MB/s, and they return after 10 s. With both changes, storage and etcd fell from 3.2-13.4 to 2.0-2.2 µs per
  response in the serving benchmark at 16 shards. This one was not measured alone.
- **Simultaneous polls.** 16 reads a second cost etcd 48 to 52 at random moments, and 4 to 16 at the same moment. They share
  a round among the members, and a wake-up. Idle polls and lease renewals now sleep until a multiple of their interval.
- **etcd syncs its database every second**, not every 100 ms. With 5 writes a second, 95 and 72 became 80 and 57.
- uvicorn's idle loop wakes once a second, not ten times. We did not measure that alone.

`benchmarks.ingest --seconds 20` then lost and repeated nothing at 1.4M events/s. Its p99 was 241, 252 and 2,669 ms, on 9
cores that another measurement was also using, so these runs don't compare with those of the idle machine.

What remains is flat. At 200,000 events/s on 8 servers, a main process spends 34% in the live state's kernel, 28% in the
interpreter and 8% in the operating system. At 20,000 on 16, half is the interpreter, with no function of ours above 5%.
Fewer commits or polls would need a longer acknowledgement time or pool lag.

## The full rate after the third pass

`python -m benchmarks.ingest --seconds 20`, p99 in ms. The runs alternated, and show no regression.

| Machine | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Idle, 32 cores | 1,296, 159, 171 | 167, 165, 160 |
| 18 cores of a busy one | 243, 195, 291 | 216, 234, 276 |
| That one when idle, not alternating | | 205, 242, 480 |

## The unused field of the append response

No server since 0.3.0 reads `AppendResponse.is_aligned`, but 0.3.0 decodes the message by position. Against storage nodes
without the field, its writer failed 103 of 200 appends with a `ValidationError`; with it, none. So the field stays.

## Fourth pass: the acknowledgement's p99

Shared commits had put the p99 at the target of 250 ms: the interval, plus about 50 ms to gather and commit.
`python -m benchmarks.ingest_cost --shards 16 --seconds 30 --rate 60000`, two series of three alternating runs on 4 cores
of a machine with a load average of 31 to 76:

| Series | Commit interval, ms | Poll interval, ms | p99, ms | CPU-ms per second | Of it in main processes |
| --: | --: | --: | --- | --- | --- |
| 1 | 200 | 200 | 269, 274, 269 | 841, 973, 1,082 | 487 to 556 |
| 1 | 170 | 170 | 246, 284, 249 | 955, 1,199, 1,038 | 556 to 629 |
| 1 | 150 | 150 | 229, 225, 215 | 1,128, 1,140, 1,177 | 594 to 655 |
| 2 | 200 | 200 | 293, 251, 251 | 867, 809, 861 | 448 to 494 |
| 2 | 150 | 300 | 211, 203, 203 | 839, 885, 769 | 408 to 449 |
| 2 | 125 | 250 | 247, 171, 175 | 1,005, 797, 960 | 412 to 446 |

Single trial runs before them gave 266, 235, 269 and 171 ms at commit intervals of 200, 170, 150 and 110 ms.

A shorter interval alone cost 19% more CPU, because each commit carried a poll, which wakes every server. In e9d5dbf every second
commit does. On 16 servers, that pays for the extra commits. It has two costs:

- The pool's lag can be 100 ms longer, of the 1 s that `pool_max_lag` allows.
- With few servers, fewer polls save little. In the serving benchmark with one shard at 17,000 requests/s, storage took 4.8
  to 7.0 µs per response, and 3.7 to 4.0 in 0.3.0, of about 46 in all.

At 463,000 events/s on 4 servers, with all nodes and the client on the same 4 cores, two alternating runs show no gain in
the p99: 276 and 273 ms before, 234 and 301 after. The median fell from 161-164 to 128-135 ms, at 1,493 to 1,584 CPU-ms on both sides.

**We reverted it**, for the margin and the CPU. Side by side with one server at 31,000 events/s, 150 ms took 305, 306 and 303 CPU-ms
per second, against 264, 284 and 287, for a p99 of 187-190 against 235-239 ms. That is about 3% of a response's cost, and too little for the
serving benchmark to show. In three alternating runs at 17,000 requests/s it gave 18,020, 19,302 and 25,063 responses per CPU-second with
150 ms, and 17,953, 19,394 and 18,811 with 200 ms. So the interval explains at most a part of the rise above.

## One commit path, one tail path and one pacer

**Problem.** A server chose between the relay and a direct commit by four heuristics, and polled etcd itself when no relay
answered. Its pacer and the relay's alignment policy corrected each other over the network. The direct path had caused the
overload in [full-load.md](../../measurements/cluster/full-load.md), and the groups that were saved twice.

Relays now commit all live events and answer all polls. A server retries at the next relay, with its epoch as the idempotency
key, and a relay's refusal carries its cause. Only the relay decides on pacing. Backfill, hides and deletions commit directly,
without pacing. The unused response field is gone, because this upgrade needs a full stop.

Two simpler pacers were rejected without building them:

- **The relay holds requests until the interval ends.** A server has one request in flight, so its next batch would wait for
  two intervals, past the target of 250 ms. Servers wait instead, on the relay's schedule.
- **Pace whenever the last commit had two batches.** Two sequential clients would stay at five batches a second each.

`python -m benchmarks.ingest_cost --seconds 20`, 8 servers, against 590d658. The machine was busy, so the two versions ran at the
same time, three times:

| Events/s | CPU-ms/s before | After | p99 before, ms | After |
| --: | --- | --- | --- | --- |
| 2,000 | 322, 233, 237 | 310, 227, 239 | 44, 53, 40 | 43, 36, 29 |
| 20,000 | 422, 407, 445 | 420, 410, 406 | 258, 245, 243 | 263, 243, 243 |
| 200,000 | 1,021, 906, 868 | 1,036, 900, 853 | 267, 351, 245 | 277, 352, 246 |

At 2,000 events/s the median fell from 36-38 to 23-27 ms, because the relay no longer gathers after an unpaced request. One
sequential client saved 23, 42 and 54 batches a second before, and 30, 45 and 48 after; four saved 167 to 232, and 179 to 223. With the
relay's node paused, the slowest batch took 0.72 s before and 0.48 s after. The fault checker found no violation in 10 partitions,
pauses and clock faults.

**A mistake.** At first a server took the schedule's phase from the time at which it read the response. It is then applying the
same commit's events, so the phases probably drifted apart: two of three runs on 4 servers had 5.9 and 6.2 commits/s instead of 5.0.
The phase now counts from the request, which gave 5.0 to 5.5.

**The peak rate.** `benchmarks.ingest --seconds 15` sent 1.4M events/s to 4 servers, at a load average of 32 to 83
on 32 cores. No run lost or repeated an event. The p99 in ms:

| Runs | Before | After |
| --- | --- | --- |
| Alternating | 950, 406, 492 | 4,012, 344, 580 |
| At the same time | 524, 528, 727, 1,278, 662, 1,519 | 410, 585, 1,275, 1,493, 932, 1,533 |
| The same, with large requests spread at once | 311, 1,202, 983 | 284, 1,260, 999 |

The new path was slower in seven of the first nine pairs. Full groups used to bypass the relay, and now passed through a single one
until the servers spread. So a request above 500 kB goes to the server's own choice of relay at once. The median was then 102 to 107 ms,
against 118 to 123 before. The p99 needs a rerun on an idle machine.
