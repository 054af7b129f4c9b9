# A copy shares a linked node directory or `etcd` with its original

Found by an independent model-run test of the fixes for copied clusters (inputs8-2). Fixed while the original is at its path.

**Symptom.** A stopped `up` with one storage node was copied with `cp -a`. The copy started, deleted a user and imported events. Then the original started.

- With a symbolic link `storage-0`, the original had lost that user, had the copy's events, and listed no problem.
- With a link `storage-0/etcd`, its catalog named segments that only the copy had. Its builds and `export-user` failed, and the status named the segments.

Without a link, the original was unchanged.

**Cause.** [The check for shared directories](copy-shares-linked-files.md) covers only `files` and `log.merged_directory`.
A linked node directory also has its original's resolved path, so the node doesn't count as a copy.

**Fix.** A copied node compares `etcd` with its original's, as it does `files`. For a linked node directory, `up` reads the last path from the node's
generated file before it regenerates that. It exits if the data directory at that path still exists, is a separate one, and resolves to the same node directory.
With `up`, both copies were refused, and the original then started after a move, with its events.

**Still open.** If the original was renamed after the copy, the copy has no path to it, equals a moved cluster, and starts.
From reading the code: the check also misses a copy without `config/`, and a copy with fewer nodes still deletes the graph files,
which builds recompute, in a linked directory of an unused server or worker. `cp -aL` copies the targets of links.

**Cost.** One more read of each node's file at the start of `up`. After a move by copying, the old directory must be renamed or deleted.

**Test.** `test_copy_does_not_start_with_another_linked_directory_of_its_original` in tests/cluster/test_merged_claim.py.
The next test there, with a renamed original, is an expected failure.

**Superseded.** Release 0.6.0 closes this with [declared copies, and no symbolic links](../../decisions/storage/declared-copies.md).
