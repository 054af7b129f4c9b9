# NFS refused the lock of `Recommender.save`

Found by an independent model-run test of the input fixes (inputs3-6).

**Symptom.** With an emulation of NFS, concurrent saves left unloadable models.

**Cause.** NFS needs a writable descriptor for an exclusive lock.

**Fix.** The lock file is opened for writing. No real NFS server was run.

**Cost.** None.

**Test.** tests/core/test_directory_lock_on_nfs.py.
