# etcd's NOSPACE alarm never ended

**Found by** an independent model-run test of damaged disks (damage-11), with a quota of 48 MiB instead of 2 GiB.

**Symptom.** After bulk unhides had reached the quota, writes, reads and the status got 503, also after a restart of all nodes.

**Cause.** Nothing shrank the database or ended the alarm. Only a new write deleted old markers, and the alarm refuses writes.

**Fix.** A storage node that sees the alarm reports it, and deletes the expired markers and write IDs with plain range deletions,
which etcd still accepts. It then compacts, defragments its member if that frees a tenth, and ends the alarm. While the database
is still too large, etcd raises the alarm again, and the node repeats this every few seconds.

**Cost.** The outage lasts until markers expire, which is up to 2 minutes, or until write IDs do. We didn't add a limit on bulk
writes before the quota.

**Test.** `tests/cluster/test_etcd_quota.py`, with a quota of 8 MiB. The real quota was never reached. The tester's load no
longer reaches even 48 MiB, because the marker of a large write now refers to its segment.

**Independent check** by a model that did not write the fix. The script's pass shows nothing about the alarm. The test does reach
it, but wrote only a plain key afterward, and restarted nothing. It now also saves events before and after a restart of all nodes.
