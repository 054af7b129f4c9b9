# A move out of an unreadable directory counted as a copy

Found by a model-run review of copied clusters (copies6-3).

**Symptom.** After `mv` from a directory that the node's user can't read, the node reported an original forever, which stops archiving and erasure.

**Cause.** An unreadable earlier path may hold the original, so it counted as one.

**Fix.** `paths.json` also records the directory's device and inode number. If those are unchanged, an unreadable last path was renamed.

**Cost.** The unreleased format has another field. A move between file systems, or of a directory that last ran release 0.5.0, leaves no such evidence.
It still counts as a copy until the old path is readable, or the archive's `owner.json` is deleted.

**Test.** tests/cluster/test_directory_history.py. With `up`, such a moved cluster erased a user, and had no problem in its status.
