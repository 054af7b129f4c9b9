# A successful backup didn't exit while the archive stalled

Found by an independent model-run test of the fixes for copied clusters (copies7-1).

**Symptom.** While a `log.archive` without events stalled, `backup` printed its result and never exited.

**Cause.** [Its check for copies](copy-erases-shared-archive.md) reads the archive's owner, and continues after a timeout of 10 s. The read's
thread remained. The forced exit covered only calls older than 20 s, and always had the code 1.

**Fix.** Any remaining call starts the timer of the forced exit, whose code is the backup's.

**Cost.** Such a backup takes 15 s longer than one with a healthy archive.

**Test.** tests/archive/test_stalled_backup.py. With `up`, the backup exited with 0.
