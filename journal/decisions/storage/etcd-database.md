# etcd's database in memory

Release 0.5.0 [went back to an unmodified etcd](stock-etcd.md). This design and its experiment are in c804958.

**Problem.** etcd maps its bbolt file and trusts every byte. When the [promise check](../../measurements/cluster/promise-check.md) overwrote that file
under a running member, clients got corrupt values three times. They did not parse, so the symptom was a 500. A direct test
on 0.3.0 gives the real danger: after `new value` is replaced in the files, a linearizable read returns `bad value`.

## Options

Only the last two were built.

| Option | Verdict |
| --- | --- |
| A checksum in every value | Our first plan. Offsets are revisions, which it can't cover. A member also evaluates a transaction's conditions on its own copy, so it can take the other branch and then acknowledge wrong revisions with intact values. |
| Read from two members and compare | Doubles the reads, misses the responses to writes, and does nothing for a single storage node. |
| Detect other writers with inotify | Doesn't name the writer, and doesn't see a disk that returns wrong bytes after the page cache dropped them. |
| The snapshot directory on tmpfs | A database received from the leader would be acknowledged before it is durable. Containers give `/dev/shm` 64 MB. |
| A memory file, with checkpoints from `maintenance/snapshot` (e90018e) | Correct, but the JSON gateway takes 40 ms of CPU per MB, and saturates a one-thread member meanwhile. |
| A memory file, with checkpoints copied from it | Kept. |

## Design

The database is only a cache of the Raft log, which has checksums. `member/snap/db` is now a link to an inherited memory
file. `member/checkpoint` holds a checksum, one Raft snapshot, and a copy of the database that is at least as new. Each start
verifies it, recreates the snapshot directory from it, and lets etcd replay the log. That is the state of an ordinary etcd
with a long commit interval, so durability still rests on the log alone. We delete log files, because etcd would delete
those before its own newest snapshot.

- A copy is valid if neither bbolt meta page changed while it ran. With slowed copies under writes, deletions and compactions,
  453 of 453 passed `etcdctl snapshot status` on 3.4.16, 3.4.23 and 3.5.16. Without that comparison, 15 of 160 failed.
- A snapshot from the leader replaces the link with a synced file. The node sees that within 0.1 s, stops etcd, converts the file,
  and compares it with the majority before it serves clients again. The files of 0.3.0 take the same path. We found no
  unprivileged way to make etcd's rename fail, which would close the 0.1 s.
- The comparison now reads pages, so it no longer stops at 4 MiB. It ends at the first agreement, since no file can change the database later.
- etcd 3.7 starts from the last snapshot record in its log (read in its source, not run), so it is refused.

## Cost

`python -m journal.experiments.etcd_checkpoint_cost DESCRIPTOR_COUNT`: three one-thread members at up to 200 writes of 1 kB per
second for 120 s. Each pair ran side by side on the same 3 cores of a busy machine, and reads 0.3.0 / new.

| Checkpoint | Database | Cores | Write p99, ms | First write after a kill of all nodes, s |
| --- | --- | --- | --- | --- |
| Downloaded | 32 MB | 0.339 / 0.415 | 76 / 52 | 4.2 / 3.6 |
| | 32 MB | 0.323 / 0.393 | 41 / 76 | 4.1 / 3.5 |
| | 235 MB, tests on the same cores | 0.341 / 0.552 | 102 / 248 | 25 / 35 |
| Copied | 32 MB | 0.358 / 0.386 | 36 / 34 | 5.8 / 4.9 |
| | 32 MB | 0.350 / 0.373 | 43 / 50 | 5.7 / 5.6 |
| | 32 MB | 0.337 / 0.349 | 27 / 30 | 3.4 / 3.9 |
| | 239 MB | 0.447 / 0.490 | 73 / 61 | 5.3 / 5.1 |

Two more pairs with downloads ran on saturated cores (22 and 26% more CPU), and two timed out on both sides. The copy leaves
0.01 to 0.04 cores for the three nodes. We expected the longer replay to slow a restart, and can't see it.

## Wrong guesses

- We assumed that `maintenance/snapshot` fails if the link is missing. It streams empty chunks forever.
- The restart after a snapshot could cancel a learner's promotion after it had taken effect, so the node never logged it.
