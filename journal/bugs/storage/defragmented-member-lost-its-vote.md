# A defragmented member lost its vote

**Found by** a model-run review of the failure in quota-1 (quota-2).

**Symptom.** Two members agreed and one differed, but all three logged "no etcd database is known to be intact" permanently.

**Cause.** A database file with a new inode counts as a copy of the leader's, which is no second vote until all members agree.
The defragmentation that ends a quota alarm also gives the file a new inode.

**Fix.** The node records its snapshot files before it defragments. If they are unchanged afterward, or at its next start, the file
is the same database, as after a move of the directory.

**Cost.** Two writes of the `voters` file per defragmentation.

**Test.** `test_defragmented_database_keeps_its_vote`.
