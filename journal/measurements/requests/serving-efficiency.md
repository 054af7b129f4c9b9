# Responses per CPU-second with replicated lists

**Problem.** Replicated lists were expected to give 1.3 times release 0.4.0's responses per CPU-second. The first runs on an idle
machine gave 0.67 times. **The aim is missed:** the result is about equal to 0.4.0 without tuning and item queues, and about 0.9 times it with
default settings, at a much lower latency.

Runs are `benchmarks.serving` for 5 s on 10M nodes in 8 shards, on Zen 3 machines with 32 vCPUs. Each table is from another machine.
A cell is responses per CPU-second (p50 / p99 in ms). An asterisk marks a run with refusals.

## Batches of 2 ms (7ca6b9a, before item queues and learned fusion)

| Requests/s | 7ca6b9a | 0.4.0, alternating |
| --- | --- | --- |
| 5,000 | 2,684, 2,522, 2,844 (0.6 / 3 to 4) | 4,988, 6,400, 6,126 (16 / 29) |
| 100,000 | 13,634, 12,533, 13,625 (2 to 3 / 7 to 12) | 21,624, 18,765, 20,361 (24 / 37) |
| 100,000 unrouted | 11,492, 13,737, 12,325 (10 / 28 to 38) | 21,057 (25 / 37) |
| 150,000 | 15,738 (6 / 22) | 21,221* (28 / 54) |
| 200,000 | 16,799* (22 / 71) | |

At 100,000, a response took 61 to 65 µs in the request processes, against about 45 at saturation. So a batch of 25 has a fixed cost of about
0.5 ms. The engine's warm part of that is only 14 to 20 µs, against an aim of 5. The main processes took 10 to 11.5 µs instead of 4.4 to 5.2.

## An interval that follows the CPU utilization (0e3beff)

A fixed 16 ms would give up the low latency, and a threshold on the request rate would depend on the hardware and the graph. So the interval's limit
doubles every 100 ms while the process uses over 70% of a core, and halves below 55%. The maximum fell from 25 to 16 ms, because batches are
no longer sliced, and a request waits for its interval and then for its whole batch. Other thresholds were not tried.
The same commit stopped copying a local batch's message, which was not measured alone. Untuned, without item queues:

| Layout | Results by requests/s |
| --- | --- |
| 8 shards | 80,000: 15,016 (1.9 / 10). 120,000: 18,749 (3.5 / 20), 19,144 (3.4 / 17). 150,000: 20,151 (17 / 43), 21,729 (7 / 31). 180,000: 20,363* (24 / 43) |
| Unrouted | 120,000: 16,098 (17 / 29) |
| 1 shard, 8 processes | 150,000: 18,426 (1.2 / 10). Other roles took an unexplained 7 µs instead of 2 |
| 180 MB replicated | 50,000: 9,280 (10 / 19). 100,000: 14,460 (20 / 29) |
| 0.4.0 with `REPLICATED_ID_BYTES = 0` | 50,000: 15,547 (22 / 36). 100,000: 18,444 (28 / 41) |

## The broadcast

The main processes take 4.1 µs per response with one shard, 11 with 8 and 20 with 16. That is about 550 ns per event and server, with its
transport, and the largest remaining gap. An activity touches about 12 cache lines, so its floor is about 55 ns.

| Change, on a busy Zen 5, both variants at the same time | ns before | ns after |
| --- | --- | --- |
| Prefetch groups of 64 activities, then their overflow blocks, with the first-level blocks on huge pages; overflowing queues | 339, 389; 448 with AVX2 | 118, 170; 155 |
| The same without overflow | 116, 74; 146 | 98, 89; 133 |
| Follow 64 users' lists of event blocks in step, and prefetch 256 history items; per event of the own shard | 1,111, 1,296 | 698, 861 |

**Wrong guess:** that the first change would bring the main processes down to 6 µs. They stayed at 11, although item queues had meanwhile added six lines per
activity. The kernel takes about 180 ns on a generated graph on Zen 5. We did not profile the rest on Zen 3. Candidates are the 14 frames per
log read, and writes to lines that a request process has cached.

## Default settings (0454d42)

The host delayed the CPUs by 51 to 168 CPU-s in each first and third run, and by at most 3 in the second. We did not record whether tuning kept a fusion network.

| Requests/s | 0454d42 | 0.4.0, alternating |
| --- | --- | --- |
| 5,000 | 2,868, 3,765, 3,490 | 5,368, 6,175, 5,523 |
| 60,000 | 12,227, 13,668, 12,337 | |
| 100,000 | 15,476 (5 / 167), 17,069 (3 / 11), 16,283 (3 / 13) | 17,987 (32 / 104), 20,970 (25 / 69), 19,382 (26 / 61) |
| 100,000 unrouted | 12,383 (20 / 69), 14,909 (13 / 26), 14,707 (15 / 27) | |
| 130,000 | 18,815 (13 / 43), 19,488 (6 / 22), 17,329* (30 / 128) | 15,313* (61 / 162), 22,641 (28 / 87), 19,723* (30 / 90) |
| 100,000 on 1M nodes | 11,880* (44 / 75) | 13,607* (43 / 125) |
| 150,000 and 220,000 in 16 shards, untuned | 12,575 (4 / 31), 15,212 (19 / 78) | |

The peer gave 1,102, 1,100 and 1,093.

## The reference comparison

It first failed on ties: 2,000 events in one second give many items the same count at the end of the trending list. The events now span 2,000 s,
and samples ask for all 256 rescored candidates. On 500,000 nodes, 1 of 100 responses still differed once. In a repetition, that user's
difference was the last trending item, within 0.05% of the next one. The reference has no tolerance there.
