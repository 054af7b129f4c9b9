# Design review

A model that wrote none of the code read `src/` (23,000 lines; the status page's files only in part), and compared its
assumptions with the documentation and sources of etcd, Dask, numba and httptools.

## Faults found

| Fault | How it was confirmed | Fix |
| --- | --- | --- |
| A resumed server saved writes that their clients had abandoned, after later deletions | Two real-process tests failed | See below |
| numba doesn't sync its cache. A file truncated by a power loss made every later start fail | Truncated `.nbi` and `.nbc` files | The kernel's files are deleted and it is compiled again |
| The installed etcd executable was not synced either | Reading | `fsync` before the rename |
| Any `etcd` on PATH was used. Version 3.3 lacks our flags, and its exit counted as a corrupt disk | Reading | The version is checked. 3.5.0 to 3.5.2 are refused too, for their inconsistency after a crash |
| etcd 3.4 exits on arm64 without `ETCD_UNSUPPORTED_ARCH`, and we pass it no environment | etcd's source; not run on Arm | The variable is set |
| After a restart of all storage nodes, an old and a lagging disk formed a quorum if the third node was 5 s late | A recovery test failed on a loaded machine | They wait 30 s ([old-disk-recovery.md](../../decisions/storage/old-disk-recovery.md)) |
| A partitioned controller exited, because Dask's `Scheduler.close` can cancel a pending connection twice | Seen in the promise check; the test injects the error | The close is completed without it |

No wrong answer was found in the log, the version switch or the kernels. A cluster also handled a graph without events
(all users deleted), a rollback from it, and IDs that end in a NUL byte.

## Late writes

| Option | Verdict |
| --- | --- |
| A deadline from the client's clock | A wrong clock would refuse valid events |
| Each write carries the newest directive offset that its client knows, as a condition of the commit | Closes the gap, but every directive fails all writes in flight, and plain clients have no offset |
| Drop a write whose connection is closed (`POLLRDHUP` before it is forwarded) | Chosen. It needs no clock, and covers what was sent to a paused server. A client that half-closes after a write now gets 400 |
| Start no commit more than 10 s (backfill: 60 s) after the request was read | Chosen. These are the client's default timeouts. It bounds writes in progress, and a pause of the main process alone |

The client also resets an abandoned connection, so that the kernel doesn't deliver it after a partition (not tested).
The gap is bounded, not closed: docs/guarantees.md states what remains.

## Assumptions that held

- etcd 3.7's documentation lists the flags that we pass. The newer gateway keeps the Protocol Buffers field names and
  omits defaults, as 3.4 does. Unix peer URLs must have the form `unix://host:port`, as ours do.
- 68 tests of etcd, the log, publication and `up` pass with Debian's 3.4.23. With 3.5.1 (an unofficial PyPI copy, the
  only newer one available) 66 passed. The two failures were the 5 s race above.
  After that fix, the 14 tests of storage recovery and of `init` (mutual TLS) pass with it.
  **No supported version from 3.5 on has been run.** Installation is limited to versions below 3.8.
- numba's cache is keyed by CPU features, and may call libc. The engine's tests pass with `NUMBA_CPU_NAME=generic`, so
  the vector intrinsics need no AVX.
- httptools raises on data after `Connection: close`, and on an upgrade reports the offset of the rest. Both are handled.

## Design

Imports already followed the layer order; `tests/test_layers.py` now checks it. Few lines were repeated, but the same
logic existed under different names. `core/tasks.py` now holds task cancellation (six copies), the timed wait (three) and
bounded concurrency (two). The parser of `sources` and the construction of logged tables exist once. The status of a
registration and the upload from a path had no caller. `server/` had 40 files in one directory, and is now grouped into
`http`, `batching`, `shards` and `versions`.

Four hedging loops stay separate. File and etcd reads hedge on lack of progress, build uploads need several successes,
shard reads use callbacks because they are on the request path, and the client also balances load and backs off.

## Soak test

`python -m tests.faults.soak --versions 150` at e34d926, with a version every 6 s: one run of 16 minutes on a shared
machine. All 67,099 plain requests got 200. The figures are means over 30 versions, summed over a role's nodes.

| | 1-30 | 31-60 | 61-90 | 91-120 | 121-150 |
| --- | --- | --- | --- | --- | --- |
| 4 servers, resident MB | 3,180 | 3,477 | 3,578 | 3,603 | 3,605 |
| 4 servers, open files | 405 | 413 | 417 | 418 | 421 |
| etcd database MB | 1.2 | 1.9 | 2.1 | 2.1 | 2.1 |
| 3 etcd members, resident MB | 166 | 188 | 202 | 212 | 224 |
| 3 storage nodes, resident MB | 496 | 512 | 523 | 527 | 532 |
| Controller, resident MB | 223 | 230 | 232 | 234 | 237 |
| 2 workers, resident MB | 659 | 666 | 670 | 670 | 670 |
| 2 workers, threads | 38.5 | 40.8 | 41.0 | 42.1 | 45.5 |

Server memory, disks, and etcd's keys and database level off. Open files grow by one per server in the last 60 versions,
so none leaks per version. **The command still exits with 1**, for etcd's memory and the workers' threads.

- The run made only about 10,000 revisions, which just fills etcd's Raft log in memory. Under 300-byte transactions and
  reads alone, three members held 176 MB after 5,000 writes, 194 after 10,000, 199 after 20,000, and 201 from 30,000 to
  40,000. That supports a bound, but the soak's own plateau was not observed.
- The threads probably belong to bounded pools, which grow to their peak concurrency. This was not verified.
- Storage nodes and the controller still gain about 1% per 30 versions. The cause is unknown.

A first run gave no figures: a stall of the whole machine ended its event sender, whose exception discarded the samples.

## Second review: the changes since a5152b3

Another model read the changes to the log, the cluster layer, the version switch, the client, the HTTP path, the vector
intrinsics and the build's scheduling. It did not read those to tuning, the capacity model, most build stages, or the
pool, planning and ranking kernels. It found no wrong answer and no data loss.

| Fault | Fix |
| --- | --- |
| The manual prescribed a rolling upgrade, but old servers and controllers exit at the first segment of format 2 | It and the changelog ask for a full stop |
| The changelog listed no change of the interface or the defaults | It does |
| No test read bytes that the old code wrote | tests/log/backup_v1 is such a backup |

**Upgrade**, one run with `coengage up`. a5152b3 imported 160,503 events, took 9 live events, a hide and two deletions,
merged segments, built twice and wrote a backup.

| With the new code | Result |
| --- | --- |
| Build in the same directory, and after a restore into a new cluster | 158,204 events and the same checksum as before. The item stays hidden, and the deleted user gets the fallback |
| The old graph, after a rollback to it | The same items and scores for 4 users |
| Export of the old version, a backup over the old one, the old client's `recommend` and `status` | They work |
| `Recommender.load` of an old directory | The same items and scores for 1 user |
| The old code on the upgraded directory for 35 s, then the new code again | Servers and the controller exit with "unsupported segment descriptor". The next build has the same checksum |

Old and new nodes were not run together. New ones need `/v1/clock`, which old storage nodes lack.

**Other CPUs and libraries.** The 274 tests of retrieval, core and bit packing pass with `NUMBA_CPU_NAME=generic`.
With `haswell` (AVX2) they pass on the lowest allowed numba, aiohttp, distributed, httptools, PyArrow, uvloop and msgspec.
So do 82 tests of etcd, the log, files, vectors, the HTTP parser and the Dask scheduler with those versions.

**Assumptions that held**, by the libraries' sources. etcd applies a comparison to every key of a range, and to a zero
key if it is empty. A write in either branch makes a transaction not read-only. Dask's scheduler sets the workers'
heartbeat interval with the function that we call. numba's `magic_tuple` reflects `NUMBA_CPU_FEATURES`.

**Left**, all found by reading unless stated. The first and the last two have since been addressed.

- `/log/pin` holds revisions instead of names, without a format version. It matters only while its build runs, and a
  full stop ends that.
- `/readyz` covers only the server's own shard. After a restart of all nodes, we saw 503 from a ready server, whose peer
  was ready 0.4 s later.
- `ClusterClock` extrapolates with a clock that stops during a system suspend. For up to 15 s after one, acknowledgement
  times can be too old.
- A worker whose address changes, as with other `up` options, deletes its files, since no manifest lists that address.
  Changing it back doesn't restore the export.
- We use private parts of aiohttp's connector and of Dask's scheduler, and set no upper bound on either's version.
- The lock per downloaded file exists in both `FileExchange` and `VersionFiles`.

## Third review: the unread parts, and the changes since 0.2.0

A third model read tuning, the capacity model, the build stages and executors, the Dask clock patch, `graph/`, `model/`, and
the planning, pool, ranking, selection and JSON kernels. It then read the changes to `src/` from f33c0c1 to 378d0df.

It did not read `build/peer_monitor.py`, or the kernels that write the live state and look up IDs (`live_*`, `record_store`,
`tables`, `texts` and `validation` in `retrieval/`), except for their changes. Nor did it read most tests and benchmarks.
Its own fixes have had no second reader.

| Fault | How it was confirmed | Fix |
| --- | --- | --- |
| A few events long after an old log decayed all the others | 20 such events cut DeskDrop's recall@20 from 30.4 to 5.9 | [decay-origin.md](../../decisions/live/decay-origin.md) |
| Tuning sized its cluster table by home clusters, so a probe cluster could lie beyond it | `Recommender.fit` crashed with SIGSEGV on 1 of 100 logs with 30 items | The table covers all codes |
| Dask's `last_seen` is Unix time. After the clock was set back, a paused worker was the only responsive one | Dask's source, then a test | Heartbeats are compared by distance |
| An overloaded server accepted about 125 connections/s | Behind 3,500 others, `/healthz` took 28 s | The limit grows with the duration of a loop iteration. We did not repeat the measurement |
| Past capacity, the client's retries and its queue raised latency to seconds | Measured | A budget ([client.md](../../decisions/clients/client.md)) |
| make forwards SIGTERM, and that second signal interrupted the demo's shutdown | Reading. We did not reproduce the reported RuntimeWarning, and saw none after the fix | Later SIGTERMs are ignored, and the client's finalizer creates no coroutine |
| A starting server was ready before the other shards were | The second review | It waits for them once |
| 3.2B to 4.3B items were refused only at the end of a build | Reading | They are refused after indexing |
| `plan` assumed a history window that the defaults don't set | Reading | It prints those settings |
| The manual said that responses don't depend on the partition count | Cluster capacity and bot thresholds apply per partition | The manual |
| New: each idle request batch kept 4 MiB, without a limit on their number | Reading | At most 8 are kept |
| New: a salvage with an unreadable segment reread all others every 2 s, and some errors ended the node | Reading | It remembers its progress, and retries |

`/readyz` could also fail whenever any shard has no server. We rejected that: all servers would fail together, and a load
balancer would then cut off ingest and the status page too. The download lock is now `get_path_lock` in `core/tasks.py`.

**Assumptions that held.** In Dask's source, only `BatchedSend` passes an absolute deadline to Tornado, and Tornado's own
deadlines all come from `IOLoop.time`, so the clock patch mixes no clocks. Dask's issue 4528, which asks for monotonic time,
is open. Releasing a future doesn't stop its task (issue 3681), which is why the scheduler counts abandoned attempts.
numba's reference says that globals are frozen and that nothing is bounds-checked. The cache key covers every module that
a kernel's file imports. The second point is how the tuning fault became a crash: trials skip the validation that servers run.

**As a user.** `make demo` in a fresh clone took 2 minutes on two cores. After `pip install .`, we ran the README's commands
and about 30 mistaken or unusual ones on a log of our own, and imported and built 9.6M events from CSV and JSON Lines.

- 224 variants of five CSV, TSV and JSON files, with other encodings, separators, dates and damage, were each read correctly
  or refused with their cause. An ID written as `12.0` stays as written.
- 15 degenerate logs (one user, one item, a complete graph, equal, future and negative times) gave complete responses.
- Tuning took 158 of that large build's 232 s, on one worker with two cores. The manual now says so. It is not faster.
- Over HTTP, a timestamp in seconds is accepted as milliseconds in 1970. The manual now warns of it.

**Upgrade**, one run from f33c0c1 to a1b0667, node by node as the manual prescribes, with two builds while releases were mixed.
None of 6,115 reads and 995 writes failed, and the final event count was exact. A saved `Recommender` gave the same answer.
At a1b0667, the tests of retrieval and core pass with `NUMBA_CPU_NAME=generic` and with AVX2 only.

**Left**, all found by reading. The first two have since been fixed.

- Deleting a user clears the trending sample of that user's slot, so a bulk deletion empties the trending list until it refills.
- The comparison of etcd's databases reads each in one response, which etcd 3.4 refuses above 4 MiB. It is then skipped.
- A salvage rewrites etcd's write-ahead log and searches its database file, so it depends on formats that etcd doesn't promise.
  After a corrupt record, the copy continues with the next log file, and etcd would probably refuse that gap.

## Fourth review: the rest, and etcd's checkpoint

A fourth model read `build/peer_monitor.py`, the live state and ID lookup kernels, c218efc, and most of `tests/`. It skipped
`tests/core`, most of `tests/faults`, the simulation, most reference implementations, some short test files and the benchmarks.
It also read most changes to `src/` from 0.3.0 to 1dd7d50, except those to compaction. Its own fixes have had no second reader.

| Fault | How it was confirmed | Fix |
| --- | --- | --- |
| In a record store, position 0 ranked like a free bucket. A colliding ID replaced the first record, which unhid an item or lost a user's live events | A test with two colliding IDs | Free buckets rank first |
| A deletion cleared all trending entries of its slot | Deleting 3,000 inactive users removed a trend | Each entry has an owner. That is one more store per event, whose cost we did not measure |
| The store of hidden items that a version lacks overflows silently | With IDs of 36 bytes it forgot 0 of 1.5M, 2 of 2M and 4,785 of 3M. With 256 bytes, 0 of 800,000 and 84,441 of 900,000 | A chained hash set replaces the evicting store. At 2 GB, servers report degradation |
| A starting node that had missed a fork could drop a newer one that a peer had just announced | Reading | It keeps a fork for 10 s after its announcement |
| A null Hive partition was read as the text `__HIVE_DEFAULT_PARTITION__` | An import | It is a missing value |
| The second header in concatenated CSV files became an event | An import | It is refused |
| `Recommender.save` could not replace a damaged graph | Reading | It reads only the old manifest |
| The test of an interrupted import also passed if the import finished first | Reading | It checks the exit code |
| The log layer defined two of the controller's keys | Reading | `cluster/shared_keys.py` |

We found no fault in the peer monitor or the ID tables, no out-of-bounds access, and no test without a check.

### [etcd's checkpoint](../../decisions/storage/etcd-database.md)

We compared the design with the sources of etcd 3.4.23 and 3.5.16 and of bbolt 1.3.10. For 3.6 and 3.7 we had only excerpts
and discussions. All of these faults were fixed before the release.

| Fault | How it was confirmed |
| --- | --- |
| etcd 3.7 starts from the last snapshot record in its log, so it would refuse an older checkpoint on every member | etcd's pull request 21107; not run |
| If etcd can't open its database by path, its snapshot call streams empty chunks forever | With the link deleted, the node and etcd used 1.6 cores, and wrote no checkpoint |
| Each checkpoint walked the last log file twice in Python, every 1,000 entries | 9 ms at 1.2 MB, which extrapolates to 0.5 s at 64 MB |
| A stale link could resolve to a descriptor of the node itself, if a thread reused etcd's process ID | Reading |
| The copy of a live database compared its meta pages without their checksums | Reading |
| In the standby for rollbacks, a cancelled release could leave a feed that a later image with the same path inherited | Reading |

| Experiment | Result |
| --- | --- |
| tests/cluster and tests/log at bebf945, on Debian's 3.4.23 and 3.5.16 | 191 of 192 pass on each. The other test did not inject its fault, and passes on both since e90018e |
| tests/cluster and the salvage, damage and writer tests at f9188b0, on the same versions | All 123 pass on each |
| SIGKILL of all three nodes under writes, aimed at the installation of a leader's snapshot; cefb18d, 11 rounds each on 3.4.16 and 3.5.16 | No acknowledged key or revision changed, and no member had to rejoin. 20 kills left a received database unconverted |
| Slowed copies of a live database under puts, deletions and compactions, with commits every 10 ms or 1 s; all three versions | All 453 pass `etcdctl snapshot status`. Without the comparison of meta pages, 15 of 160 fail |
| Seconds until the first write after a restart of all nodes, one run each | 4.9 on 0.3.0 and 3.5 at cefb18d |
| The same when the quorum needs a member that lags by 6,400 entries | 10.7 and 9.7 |

These kills keep unsynced writes. We checked the windows of a power loss only by reading.
The changed recovery tests are as strict as before. So is the fault checker's new rule for a rollback across a salvage, except that it
also excuses writes from the first moments of that fault, which can't have been lost.

### As a user

- After `pip install .`, we ran about 25 commands, 80 calls of the client, the library and HTTP, and 65 unusual tables and files.
  186 variants of CSV, TSV and JSON files showed no further misread.
- 9.6M events from Parquet and from CSV gave the same checksum, and the same responses for 2,000 users.
- `systemd-analyze verify` accepts the unit, and none of its options restricts `memfd_create` or `/proc`. A cluster from `init` ran as an
  unprivileged user, with `no_new_privs`, no home directory and the unit's cache variable. It restored a backup with the exact event count, and
  stopped within 4 s. **The unit itself has still not run under systemd.**

**Left:**

- `LiveWriter` keeps each deleted user of its shard in a dict, and converts all of them for each chunk that precedes a deletion.
- Only Parquet files get columns from Hive directories. A timestamp such as 202403152020 is read as milliseconds.
- A compressed HTTP body is refused as malformed JSON. The manual now says not to send one.

## Left by the first review

- Kernel cache directories of earlier releases are never removed, and `up` doesn't rotate logs.
- Without `log.retention`, segment descriptors grow by 20 MB per day at production rate, against etcd's 2 GiB quota.
- A manifest's `ranking` refuses unknown keys, so servers must be upgraded before controllers when a key is added.
