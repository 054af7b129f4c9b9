# A copy shares a linked node directory or `etcd` with its original

Found by an independent model-run test of the fixes for copied clusters (inputs8-2). Open.

**Symptom.** A stopped `up` with one storage node was copied with `cp -a`. The copy started, deleted a user and imported events. Then the original started.

- With a symbolic link `storage-0`, the original had lost that user, had the copy's events, and listed no problem.
- With a link `storage-0/etcd`, its catalog named segments that only the copy had. Its builds and `export-user` failed, and the status named the segments.

Without a link, the original was unchanged.

**Cause.** [The check for shared directories](copies6-4-copy-shares-linked-files.md) covers only `files` and `log.merged_directory`.
A linked node directory also has its original's resolved path, so the node doesn't count as a copy.

**Fix.** None was attempted. `cp -aL` copies the targets of links.

**Test.** `test_copy_does_not_start_with_another_linked_directory_of_its_original` in tests/cluster/test_merged_claim.py, an expected failure.
