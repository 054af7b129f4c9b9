# Garbage collection missed a file whose `stat` fails

Found by a model-run review of the code (trends2-1).

**Symptom.** A replaced segment whose `stat` failed stayed on its disk, and `erased_offset` advanced. A directory that could not be listed
counted as empty, also on servers and workers, and `recover` gave up its segments.

**Cause.** `FileStore.list_files` counted whatever it could not read as missing, which suits only those who look for copies.

**Fix.** A listing has such files and directories with an unknown size. Garbage collection, the erasure status and `recover` ask for them. Other
callers still don't see them. An unreadable `lost+found` is ignored.

**Cost.** Deletions stay pending while a directory can't be listed, or a replaced file can't be deleted.

**Test.** tests/log/test_unreadable_garbage.py. With `up`, a symbolic link to itself was deleted. The failing directory was only simulated.
