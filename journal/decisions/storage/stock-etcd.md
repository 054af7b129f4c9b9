# An unmodified etcd

**Problem.** 0.4.0 kept etcd's [database in memory](etcd-database.md), copied live bbolt pages, deleted log files and rewrote
the log for a salvage. The only irreplaceable data thus depended on formats that etcd doesn't promise. It ruled out etcd 3.7,
which is conda-forge's only build for Arm, and etcd's offline tools couldn't open the directory.

etcd now owns its directory. We still read two things: the end of the log and its member ID, which the recovery rule needs
before a member votes, and the checksums of log and snapshot files, which etcd itself verifies only at a start.

## Finding a damaged database

Values have checksums, so damage to one is never served. Revisions and the evaluation of transactions are covered only by
a comparison of members, which is the price of this change: the database in memory had no such window.

| Option | Verdict |
| --- | --- |
| etcd's periodic check | It raises an alarm that stops all members. Not tried. |
| etcd's check at a start | 3.4.16 [served an altered value](old-disk-recovery.md#wrong-guesses) with it. |
| Our own hash of all keys, as before | It reads the whole database through the JSON gateway, too slow to repeat. |
| `HashKV` through the gateway | 3.4 has no route for it. |
| **`/members/hashkv` on the peer port** | The request of etcd's own check. It works on 3.4.16 and 3.5.30. |

A majority isn't always right: a damaged leader copies its database to a rejoining member, and both then outvote the intact
one. So after a mismatch, each member's values are read, and a member with a failed checksum gets no say.

We first asked for the hash at an explicit revision. On 3.5.30, that missed all damage in an idle cluster, because etcd
answers for a compacted revision from a cache.

## Migration

A checkpoint of 0.4.0 is a bbolt file and one of etcd's snapshot files. The first start writes both back, and etcd replays
its log from there. The test's fixture comes from 0.4.0, with a snapshot and log entries after the checkpoint.
Directories of `coengage up` from de670b9^ (0.1.0), c20fd54 (0.3.0) and 0.4.0 each kept their 12,000 events and all members.

Finishing a pending salvage would have kept all of its code. The nodes instead refuse to start, before they convert
anything, if one has a saved history or a log that continues beyond a fork that it hasn't seen.
