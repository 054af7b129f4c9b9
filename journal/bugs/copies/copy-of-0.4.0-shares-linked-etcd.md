# A copy of a cluster of 0.4.0 shares a linked `etcd` with its original

Found by an independent model-run test of the fix for [inputs8-2](copy-shares-other-linked-directories.md) (final9-2).

**Symptom.** A stopped `up` of release 0.4.0, whose one storage node had a symbolic link `etcd`, was copied with `cp -a`. The copy started with this release,
deleted a user and imported events. The original then started, but `export-user` and builds failed: its log listed segments that only the copy had.
Without a link, the original was unchanged. A copy of a cluster of 0.5.0 was refused.

**Cause.** An earlier path counts as an original only if it has an `owner.json`, which 0.4.0 didn't write.

**Fix.** None was attempted. `cp -aL` copies the targets of links.

**Test.** `test_copy_does_not_start_with_the_linked_etcd_directory_of_an_original_without_an_owner_file` in tests/cluster/test_merged_claim.py
is an expected failure.

**Superseded.** Release 0.6.0 closes this with [declared copies, and no symbolic links](../../decisions/storage/declared-copies.md).
