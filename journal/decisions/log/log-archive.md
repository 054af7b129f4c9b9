# The log's archive

## Problem

Every storage node held every event: 34 TB for 90 days at 40B events a day. etcd held a descriptor of up to 2.2 kB per
segment, and ingest stops at 200,000 of them, which with UUIDs is after 92 days. Nothing warned of either limit. Since
builds keep aggregates, old segments are read only by rereads, erasures, backups and access requests.

## Design

Only the chosen column was built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Descriptors | One per bundle in etcd, of the same type as a segment's. The reader expands it. | All in etcd with a flag: the limit stays. One pointer to a catalog in the archive: each build needs the totals, so an outage would stop builds. |
| A bundle's offsets | Fixed once it is written | Appending to the day's bundle: a new index per step, and an older etcd could name an index that is gone while the newer one has offsets that etcd doesn't know. |
| When | At a day, at 12 GiB decoded, or at 1/16 of the archive's size | After each build: a key per build forever. Daily only: an operator waits a day to see whether it works. |
| Transfer | A storage node's ordinary merge, with the archive as its output | Copying files: a second path. A small log would upload hundreds of tiny files a day, and restored or 0.4.0 segments would lack their committed totals. |
| Readers | Each node reads the archive itself. | Through the storage nodes: a reread of 34 TB would share three network interfaces with ingest. |
| Garbage | A directory is marked in etcd before it gets files, and only a marked complete bundle is deleted. | Deleting whatever the catalog lacks, as on the storage nodes. After `coengage recover` from an old disk, that deletes only copies. |

Every change compares one etcd key's revision. The collector lists files, then writes that key, then reads the catalog, so
a delayed commit can't adopt a file that it deletes. The writers' epochs do the same job, but end after 180 s without a
commit, and a bundle can take longer.

## Cost

`python -m benchmarks.log_archive`: 5 rounds of 12M events, three storage nodes and MinIO on one machine with a load average
of 45 to 50 on 32 cores. Three runs; the first had one merge per node instead of two.

| | Runs |
| --- | --- |
| A storage node's log after rounds 1 and 5 | 115.3 and 115.2 MB in each run, while the archive grew to 461 MB |
| The log's keys and values in etcd | 260 bytes more per bundle |
| Storage CPU to move 12M events | 4.3 to 4.9 s. Their first merge took 4.0 to 6.0 s. |
| A build's CPU per event, from storage nodes | 216, 185, 204 ns |
| The same from the archive | 231, 198, 208 ns |
| One user's events, of 60M | 0.07, 0.08, 0.08 s |
| Erasure of 1,000 users from 576 MB | 20.1, 19.3, 19.0 s, and 30 to 31 storage CPU-s |

Extrapolated to 40B events a day: moves take 0.2 core, and add about 105 keys or 27 kB a day to etcd. An erasure pass over
90 days costs 21 core-days. At the measured 30 MB/s, with small bundles that limit the parallel merges, it takes
13 days of its period of 14. One `export-user` reads 133 GB, or about 75 minutes: the log has no index by user within a slot.

## What went wrong

- PyArrow retries a request to a paused S3 server for about 100 s, so the status showed the outage that late. The read of
  the owner file, with which each step starts, now has a timeout of 10 s. A stall later in a step still takes 100 s or more
  to show. The archive has its own threads, because a storage node saves new events in asyncio's default ones.

## Tests

The archiving process gets SIGKILL after each request of a move and an erasure, and a new leader must finish with exactly the
committed files. Other tests kill or pause MinIO, kill a storage node, and change leaders during concurrent merges. Eleven
mutations, each removing one guard (the fence, the revision, the read-back, the pins and others), all failed a test.
Amazon's S3, NFS and a real `coengage recover` with an archive were not run; a test sets the catalog back instead.
