# A cluster that was put back from a snapshot replaced its newer backup

**Found by.** An independent model-run test of the operator's tools (tools2-2).

**Symptom.** The next backup exited with 0, and the destination had 101 events instead of 3,000.

**Cause.** The fix of upgrades1-1 knows only the losses that `recover` records. A snapshot of all disks needs no recovery.

**Fix.** Each backup writes its destination's key in etcd, and the manifest has the key's version. A lower version refuses the
destination. So does a revision below the backup's last offset, but that alone is not enough: offsets soon pass it again.

**Cost.** One etcd write per backup, one key per destination, and two fields in the unreleased manifest format 3. A snapshot from before
the last backup needs a new destination even if no write was lost. A backup without the counter needs
[another check](../operations/backup-without-counter.md).

**Test.** tests/log/test_backup_after_snapshot.py.
