# A moved database counted as a copy of the leader's

Found by an independent model-run test of the storage members (members2-3).

**Symptom.** With one node excluded and a second one [diverged](diverged-member-blocks-the-intact-one.md), nothing was served
if the intact node's data directory had been copied to a new volume.

**Cause.** A database with a new inode was taken for one that the leader had sent, which is no independent vote.

**Fix.** etcd saves a snapshot file before it installs the leader's database. A node stores the names of the snapshot files beside its
confirmed database when its member stops, and every 2.5 s while a node is excluded. If they are unchanged at its next start, the
confirmation and any damage report pass to the new inode.

**Cost.** One field in the state file, whose version 2 is unreleased. During an exclusion, one write of that file per 1,000 etcd entries.
A node that was killed after a snapshot whose name it hadn't stored, and is then moved, still counts as a copy, because it may be one.

**Test.** tests/cluster/test_diverged_member.py. It replaces an expected failure that let any unconfirmed copy win, which would repeat damage-9.
