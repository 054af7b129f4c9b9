# Replicated lists and the broadcast of live state

The broadcast of activities is superseded by [changed words](changed-words.md).

## Problem

In release 0.4.0 each request read every shard, for item lists and for its part of the cluster's queue. It waited for a batch and
then for the slowest peer: p99 was 42 to 67 ms on separate machines, where a model that read only local memory had 19 to 29.

Replicating the lists removes one reason for that round. The pool is the other: a cluster's users are spread over all shards.

## Who ranks another shard's user

| Option | Reply | Verdict |
| --- | --- | --- |
| Fetch the profile and rank locally, as 0.4.0 did | 40 kB for 10,000 seen items | Needs a wire format for profiles, and IDs for every new item in them |
| Forward the request, and return the JSON | 4.3 kB | p99 of 38 to 44 ms in the model |
| **Forward it, and return keys and scores** | 1.6 kB | 32 to 42 ms in the model. Histories and live events are read in place. |

With all live state local, a new item has one key per server. The interning of IDs per request is gone.

## What is broadcast

The user's shard resolves an event to its cluster, item key and weights. Every server applies that to its own pool and counters.
Sending the chosen queue position would make a receiver's work a single store, but replicas that started at different times
choose different positions, and a failover would then overwrite protected entries.

Replicas split the log into different chunks, so a frame always ends at a complete log offset. A subscriber resumes by offset.
It measures a stream's lag against its own reads of the log, so a sender that is cut off can't claim to be current.

## Loading a version without snapshots

Applying 15 minutes of the reference load would take every server 417M activities. The plan was a snapshot of each shard's pool.
But counters are sums over all shards, so a snapshot needs a second set of counters per shard, or a vector of offsets.

Instead the sender keeps its activities, and thins those that are both older than 60 s and beyond the newest 16M of all shards
to one in 16, for the counters only. The last minute, which the pool guarantees, is complete, and the newest 16M about fill the
queues. There is one path for start-up, a switch, a rollback and a failover. Its cost: a server that loads late has sampled counts
for the time since the log cut, and its queues lack older entries in quiet clusters.

Counters are not remapped between versions either. The build computes them at its cut. So they survive a restart of all servers,
and deletions reach them.

## Counters

A count is a fixed-point logarithm at a fixed epoch. It never needs rebasing, the order of events matters only for rounding, and
the order of items doesn't change with time, so a small set of leaders can be kept by the writer alone. A float32 logarithm would stop
growing at about 370 events a year after its epoch. The 16 random bits that round each increment make scores differ in the sixth
digit between shard counts, so that test now compares with the reference, and no longer byte by byte.

At most 2^23 counters exist. With 20,000 items on 4,096 counters, 178 to 179 of the top 200 are found; with enough counters, all.

## A full live state

0.4.0's ring evicted the oldest users silently, and readers needed a check that the writer had not overrun them. The arena is now
append-only. When it is full, earlier events stay, later ones are missing, and every response says so. A ring would keep adapting
during a long outage of builds, but it would need the same flag. Events are in linked blocks of 4 to 128, so growth leaves no garbage.

A refused ID is never added later. An item that the arena refused can't be served, so its hide needs no memory.

## A deletion during a failover

One replica can apply a new user's event, while another reads the event and the deletion together and never learns that user's
cluster. After a failover, a subscriber therefore searches all clusters for such users. It also clears the counter of each
item in their pool entries that has no other user. Their other counts stay until the next version.

## Offsets that repeat

The first writer assumed that chunks arrive in offset order, and declared an offset complete once a later one appeared. But the
tailer reads a merged segment one stripe at a time if the shard's part exceeds 16 MB, and each stripe repeats the segment's offsets.
Frames then lost or repeated activities, during the replays of a busy log only. Now the tailer says which offset a chunk completes,
and the writer holds the activities until then and sorts them. That holds at most one segment's activities unsampled.

Sampling could also leave a small block empty, and the next search by offset then raised an error. Empty blocks are dropped.

A quiet log has a block per read, 50,000 in under three hours. One frame of them blocked the sender's event loop for 420 to 540 ms
whenever a server restarted, so a frame now has at most 1,000 blocks.
