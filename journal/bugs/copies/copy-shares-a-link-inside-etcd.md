# A copy shares a linked directory inside `etcd` with its original

Found by an independent model-run test of the fix for [inputs8-2](copy-shares-other-linked-directories.md) (final9-1).

**Symptom.** A stopped `up` with one storage node was copied with `cp -a`, after `etcd/member` or `etcd/member/wal` had been replaced by a symbolic link.
The copy started, deleted a user and imported events. The original then started, but `export-user` failed: its log listed a segment that only the copy had.
Without a link, the original was unchanged.

**Cause.** A copied node compares only `files`, `etcd` and `log.merged_directory` with its original's, and no path inside `etcd`.

**Fix.** None was attempted. `cp -aL` copies the targets of links.

**Test.** `test_copy_does_not_start_with_a_link_inside_the_etcd_directory` in tests/cluster/test_merged_claim.py is an expected failure.

**Superseded.** Release 0.6.0 closes this with [declared copies, and no symbolic links](../../decisions/storage/declared-copies.md).
