# serving-8: a repeated deletion removed other users' items after a rollback

**Found by** an independent model-run test of the servers (serving-8).

**Symptom.** A deletion was sent twice and merged. After a restart and a rollback, the standby served 23 of 40 items that had another user.

**Cause.** A merge keeps only the later record. The restarted sender sent the removals again at that offset, and the standby counted each user twice.

**Fix.** The sender's checksum at the standby's offset lacks those removals, so the standby rebuilds its counts. See [the design](../../decisions/live/user-removal.md).

**Cost.** `pool_degraded` during that rebuild.

**Test.** The random sequences in tests/server/test_user_removal.py, which repeat and merge deletions.
