# A server's downloads, and a disk for one version

**Problem.** At 150M nodes, 24 servers of 6 cores and 23 GiB of disk took versions of 10.3 GB (commit 983d3147, one run).

- The third publication failed with a full disk, which held the previous version, the current one and a part of the next.
- Idle servers had their files after 20 to 55 s (median 31, against a limit of 30), and the commit came at 55 s. Unloading to mapping took 11 s.
- Under load, 40 MB/s of downloads made a third of the servers lag the log by over 1 s. Their network is one thread, which saturates at about 85 MB/s in
  beside requests. The fixed limit of 90 MB/s was above that. On a better network it is too low: 15 GB take 167 s, against 44 s for the disk.

## The disk

A loaded version is served from its sealed image, so its files only shorten a restart or a rollback. A download therefore claims its space first, and deletes
just enough files of other builds: unloaded ones first, then the served one's. If it can't fit even then, it deletes nothing. The task that already
repaired files from the image writes them back when there is room, as after a failed build. So there is no mode and no setting.

The cost arises only on such a disk: a rollback, an aborted swap, or a restart before the switch downloads from the workers, which then have the only copies on disk.

| Rejected, by reasoning | Why |
| --- | --- |
| Download into memory after the unload | The server would be out of service for the whole download. |
| Rank builds by their role in the publication | A prefetch, a restart and a rollback each need another order. Claims need none: nothing evicts a running download, and a second one waits. |

## Downloads

Servers now read the workers' [transfer ports](../build/build-transfers.md). 1 GiB with TLS on loopback, in 8 concurrent files, at a load average of 73, two runs each:

| Receiver | Wall ns per byte | CPU ns per byte | Of that, in the event loop |
| --- | --- | --- | --- |
| The file service's client | 4.9, 5.4 | 2.4, 2.3 | 1.4, 1.3 |
| **The transfer port's** | 1.5, 1.4 | 1.3, 1.2 | 0.02, 0.01 |

Servers still copy from each other through the file service: a transfer port maps its files, so a disk error would end the server with SIGBUS.

**Wrong guess.** With half the CPU per byte, we first just doubled the busy server's limit. The run above then showed that the old limit was already too high there.
Later in that run, downloads at 85 MB/s flagged 45 to 98% of the responses, with a p99 of 200 to 600 ms, and added 0.2 of a core to the event loop.

The rate now starts at 4.5 MB/s per core, and grows by 0.6 each second, up to 30. It halves every 0.25 s while the log lag exceeds half of `pool_max_lag`, or over 1% of
the requests are shed or take 50 ms, and then grows five times slower for a minute. Its floor is 1.5, so that congestion with another cause can't stop a publication. Only a simulated
clock has tested that rule. It finds the limit by reaching it, so it should still delay some requests. On such a network it gives up the aim of twice the disk's time.

A server that had left service for a swap still counted as busy, because it forwards requests, and replayed on one of six cores for over 105 s. Now only a server with a served version can be busy.

A prefetched file is no longer read a second time before a swap, because its copy into the image verifies it anyway. A busy server loads on a third of its cores, instead of a quarter. Neither was measured alone.

## What overlaps, and what doesn't

| Step | Decision |
| --- | --- |
| The replay waited until every shard was mapped somewhere: up to 18 s for the median server of release 0.5.1. | It starts at once. Only the report of readiness still waits, because the other shards' tables must have arrived before the commit. |
| Item lists download after the build. | Unchanged. They get the memory that all other files leave, so their stage is the last. It took 5 s, which bounds the gain of announcing its files one by one. |
| The replay follows the copy of the item lists, which it doesn't read. | **Not built.** In a swap it could hide about half of the 11 s. It needs kernels on an unsealed, partly validated image. Beside a served version, it would also run a second live state and its streams through the whole download, on the network that is already the limit. |
