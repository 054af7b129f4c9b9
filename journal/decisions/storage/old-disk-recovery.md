# Recovering an etcd member with an old disk

Release 0.5.0 [replaced](storage-recovery.md) the witnesses, forks and salvage below. Their code and `benchmarks.old_disk` are in c804958.

**Problem.** A and B commit a write while C is down. A returns with an older disk, and B is down. A and C are a majority,
elect a leader with a higher term, and later overwrite B's log. etcd can't tell A's start from a normal restart.

## Options

| Option | Result |
| --- | --- |
| Peers record each member's high-water mark | Rejected by reasoning: in the case above the only reachable peer is C, whose marks are as old as A's disk. |
| Always erase and rejoin as a learner | Catching up a small database took 0.14 to 0.2 s. But it drops a good copy on every restart: losing one more node in that window ends the quorum for good. |
| Require all nodes after losing the quorum | Safe, but a power loss with 2 of 5 nodes gone would need an operator. |
| Detect a restored disk by inode numbers | Misses block snapshots, and blocks a data directory that was only moved. |
| **Barrier, or else ordered start with witnesses** | Chosen. |

## The protocol

1. **The others have a quorum.** The stopped member commits an entry through them. Everything earlier is then on a
   majority that excludes it, so its disk's age doesn't matter. It starts on a private port, catches up, is compared with
   its peers, and only then opens its client port. If etcd crashes (an old log gives `tocommit(25) is out of range
   [lastIndex(15)]`), the database differs or the disk is empty, the member is removed, erased and added as a learner.
2. **No quorum.** The nodes exchange the last position in their write-ahead logs, read from the files. The most advanced
   starts first, and others follow only up to a bare majority, so every election needs the best log's vote. The rest
   join through case 1. A lagging disk and an old disk need no distinction.
3. **The best log may be absent.** Every etcd client remembers the highest revision that it has seen, and reports it to
   the storage nodes when etcd stops answering. If any storage node is absent, the others wait 5 s for reports, and
   refuse to start while no reachable log can contain that revision. A log's bound is its last recorded revision plus
   the entries since.

**Limit.** If B is absent and every process that saw the write has restarted, the disks of A and C are identical to
those of a history in which the write never happened and B is gone for good. That history must recover without an
operator, so no protocol can refuse the first and accept the second. We recover, and now [salvage](#salvage) later. The bound in 3 also has slack: entries
that add no revision (lease grants, failed transactions) since the last mark, at most 2.5 s earlier, can hide as many
lost revisions. With only the 5 s wait, a test on a loaded machine lost its write because B was slow to start, and real
machines boot further apart. If no member is running and a node is absent, the others now wait 30 s.

**Bootstrap.** An emptied node has the same configuration file as a new one, and `init` can't reach the data
directories. A cluster is therefore created only if all storage nodes answer, all are empty, and
`cluster.bootstrap_until` has not passed.

## Salvage

The limit above lost acknowledged writes although only one node of three had lost anything. The argument shows only that
A and C can't refuse. It doesn't require B to forget, and it overlooks the disks of the other roles.

| Option | Result |
| --- | --- |
| **Servers keep their highest revision on disk** | Built: one synced file every 2.5 s. It prevents the fork if a server starts within the 30 s. Only prevention keeps guarantee 3. |
| B's history wins when it returns | Loses what A and C have acknowledged since. |
| Salvage the files that no catalog names | A file doesn't say whether it was committed, or in which order with a deletion. |
| A and C remove B's member | It would fence B exactly, but A and B could then not recover from the loss of C. |
| **B reads its own etcd, and appends what the cluster lacks** | Built. |

1. **Detection.** Both sides can use the same Raft terms, so B must know before its etcd meets the others. A quorum that
   forms with an absent node first stores a *fork* on its members: the end of its best log, and who was absent. Every
   majority includes one of them. A running B kills its etcd after 25 s without a majority, and is admitted again.
2. **Reading B's catalog.** If B's log ends beyond a fork, B starts etcd on a copy with `--force-new-cluster`. That flag
   drops the entries above the recorded commit index, which etcd doesn't sync, so the last acknowledged write would be
   missing. It also still contacts the old peers. B therefore rewrites the copy's write-ahead log, with all entries
   committed and another cluster ID. It saves the catalog to a file, and rejoins as a learner.
3. **Files.** Garbage collection would delete B's segments within 5 s. Each storage node now filters the deletions. C also
   keeps its recent files until B is done, because a segment and its descriptor can be on different majorities.
4. **Order.** Everything on B precedes everything since the fork, but gets higher offsets. A copied deletion would thus
   remove its user's newer events. Appending those again is not atomic with it. Instead, the deletion's unused `timestamp`
   holds the time T of B's last commit, and it removes only events acknowledged up to T. B's surviving events get T + 1 ms.
   That also orders a repeated salvage, and those of two nodes whose logs differ in length.
5. **No real fork.** B's log usually passes a fork only by entries that were never committed. Commits are identified by
   offset and time, so such a salvage repeats nothing. And B must still be able to form a quorum with A if C is lost, so
   it is excluded only if it has committed beyond the fork or has a later term.

Salvaged events can't keep their offsets, which the other side has reused. The cluster may also name a segment that only
B had, and has merged since. The salvage then appends its rows and removes the descriptor.

`python -m benchmarks.old_disk SCENARIO` runs a whole cluster with the default timeouts. The absent node has etcd snapshots,
two log files, four more versions, 100 events and two deletions. One run of `witness`, and two of the others, apart
from the failure below:

| Scenario | Events in the last version, of 295 | A version of at least 5 is served again |
| --- | --- | --- |
| `witness`: the servers restart in time | 295 | None was served until B returned. |
| `killed`: they restart after the fork | 295 | 8.1 and 8.2 s after B's return |
| `paused`: B and all other roles are paused across the fork | 295 | 6.0 and 5.9 s after B's return |

On 0.2.0, `killed` ended with 199 events and served version 2.

A second run of `killed`, on busy cores, ended without a quorum. A and B had stored a fork of their own, without C. When C
read it from B before B had rejoined, each excluded itself. A node's forks are now ignored, and later dropped, if it has missed
one that an undisputed node knows.

The wait of 5 s would let a fork form before a running B has stopped, so it now applies only if B's port refuses
connections. A B whose monotonic clock was frozen with it is not covered.
Step 4 also trusts the clocks. With
one storage node absent, a second one's clock that is ahead already sets the acknowledgement times. A cutoff by offset
would need the fork's exact revision, which neither side records, and would not order two salvaging nodes.

## Damage to a running node

tests/log/test_damage.py damages all segments on two of three running nodes, reads them as a build, a tailer and a backup,
waits for the repair, and then deletes the third node's copies. No reader ever used damaged data.

| Damage | Before | Change |
| --- | --- | --- |
| Truncated, extended or deleted file | Repaired by the next passes | |
| Flipped bit | Repaired only by the scan, which takes up to a day, even after a reader had found it | The reader asks the node to replace it. |
| Unreadable file (a symbolic link to itself stands for a bad sector) | The node's whole listing failed, so nothing on it was repaired | It counts as missing. |
| Deleted `files` directory | Every write failed in the check for free space, until a restart | The directory is created again. |
| Deleted data directory | Nothing stopped etcd from writing to its unlinked log | The member rejoins within seconds. |

Each new controller also began its scan with the oldest segment. The order is now random.

That test missed etcd's own files. The fault checker damaged them on one running node at a time, and ended the cluster for
good: etcd reads its log and snapshots only at its start, so two members had long been unable to restart when the third
failed. Each node now checks that the database exists, that the newest snapshot passes its checksum, and that the log is
intact up to the applied index. It decodes each record once, and afterwards only hashes the bytes, within 0.2% of a core.
A damaged member stops only if the others form a majority and it holds a short lock, because it still has the data in memory.

## Random faults

One client wrote continuously while a script killed between one and all storage nodes, gave up to a minority of them an
old disk, an empty disk, a corrupt log or a corrupt database, and restarted them in random order.

| Storage nodes | Rounds | Acknowledged writes | Lost | Seconds until every member answered |
| --- | --- | --- | --- | --- |
| 3 | 18 | 10,317 | 0 | 2.6 to 18.1 |
| 5 | 13 | 8,636 | 0 | 2.4 to 17.0 |

## Wrong guesses

- We first relied on etcd's `--experimental-initial-corrupt-check`. In a test that compacts and then alters one value in
  the database file, 3.4.16 started and served the altered value. The private port and our own comparison of all keys at
  one revision fixed that. The comparison also runs 5 s after any start and then every 5 minutes. It needs an agreeing
  majority, and after a start without a quorum the member answers before it is compared. On etcd 3.4 it is skipped once
  the keys exceed the 4 MiB of a response. [The database in memory](etcd-database.md) later replaced both the period and that limit.
- etcd stores peer URLs in its data, so `up` could not have resumed a directory on another `--port`. Under `up`, members
  connect through Unix sockets with fixed names.

## Connections during a quorum loss

A limit on open connections would not stop a storm of TLS handshakes, because each call that times out closes its
connection and the next opens one. A client now has at most 16 connections per member, and opens 4 a second after a burst
of 16. Against a silent member, 200 calls in 2 s opened 286 connections before, and open at most 25 now
(tests/cluster/test_etcd.py). We did not repeat the quorum loss at full load.

## etcd 3.5

Debian's builds needed no change. tests/cluster, tests/log and 64 faults (`tests.faults.campaign --seed 20`: 191,365 operations,
no violation) passed on 3.5.30. The client, recovery, security, full disk, writer and fence tests passed on 3.5.16. We had
no build of 3.6.
