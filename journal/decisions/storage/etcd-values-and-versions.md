# Pages, checksums and versions of etcd

## Pages

**Problem.** The gateway of etcd 3.4.16 refuses a response above 4 MiB. A manifest was written in chunks, but read in one
range, so the reference load could not publish after 33 hours. Two callers had their own pagination, and the others none.

The client now reads every range in pages of 500 keys at one revision, and halves a page that is too large. Halving from
500 chunks of 256 KiB would waste five requests, so a caller with large values names its page size.

Export files are 12 of a partition's 15 files, and loading a version doesn't need them. They now have their own keys.
A generated manifest of 16,384 partitions, in three alternating reads:

| Part | Compressed bytes | Client CPU, s |
| --- | --: | --- |
| Everything | 6,126,361 | 1.81, 1.72, 2.07 |
| Without export files | 1,230,888 | 0.49, 0.33, 0.34 |

That time blocks a server's event loop, whose lag limit is 1 s.

## Checksums

**Problem.** etcd's database file has no checksums, so a member with a damaged file returns damaged values.

Each value starts with a 4-byte marker and a 64-bit hash of its key and content. After a mismatch, the client asks another
member and reports the damaged one to its storage node.

Old values can't be rewritten with checksums, because a segment's offset is its key's revision. Accepting any value without
the marker would accept a damaged marker or a zeroed page. So only values older than the cluster record may lack one.
Those old values, revisions and missing keys are left to the comparison of the members' hashes.

## Versions

The stale read after a pause (etcd issue 20418) comes from retrying a ReadIndex request with the same ID. The retry arrived
with 3.5.0, and was backported to 3.4.20 (pull request 14269). The fixes are in 3.4.42, 3.5.28 and 3.6.9. We refuse the
versions in between, although two of them were listed as tested: our fault tests never triggered that bug.

We first meant to download the newest version on every node. But etcd upgrades one minor version at a time, and conda-forge
has nothing between 3.4.16 and 3.7. An upgraded cluster would not have opened its data, and a replacement machine could not
have joined. So a node keeps the minor version on its disk, and an empty node takes a running peer's.

We could obtain 3.4.16 from conda-forge and 3.5.30 from Debian, and no build of 3.6 or 3.7. On 3.5.30, the 86 tests of the
client, cluster identity, security and `up` pass. In the newer source, the gateway still uses the field names and omits
the default values that the client expects. That was read, not run.
