# Recovering an etcd member with an old disk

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
operator, so no protocol can refuse the first and accept the second. We recover. The bound in 3 also has slack: entries
that add no revision (lease grants, failed transactions) since the last mark, at most 2.5 s earlier, can hide as many
lost revisions. With only the 5 s wait, a test on a loaded machine lost its write because B was slow to start, and real
machines boot further apart. If no member is running and a node is absent, the others now wait 30 s.

**Bootstrap.** An emptied node has the same configuration file as a new one, and `init` can't reach the data
directories. A cluster is therefore created only if all storage nodes answer, all are empty, and
`cluster.bootstrap_until` has not passed.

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
  majority, and after a start without a quorum the member answers before it is compared.
- etcd stores peer URLs in its data, so `up` could not have resumed a directory on another `--port`. Under `up`, members
  connect through Unix sockets with fixed names.

## Connections during a quorum loss

A limit on open connections would not stop a storm of TLS handshakes, because each call that times out closes its
connection and the next opens one. A client now has at most 16 connections per member, and opens 4 a second after a burst
of 16. Against a silent member, 200 calls in 2 s opened 286 connections before, and open at most 25 now
(tests/cluster/test_etcd.py). We did not repeat the quorum loss at full load.

## etcd 3.5

Debian's builds needed no change. tests/cluster, tests/log and 64 faults (`benchmarks.faults --seed 20`: 191,365 operations,
no violation) passed on 3.5.30. The client, recovery, security, full disk, writer and fence tests passed on 3.5.16. We had
no build of 3.6.
