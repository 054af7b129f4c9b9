# Two backups on NFS could delete each other's files

- **Found by:** an independent model-run review of the code and the manual (journal-5).
- **Symptom:** With a simulated outdated listing, the older run succeeded and deleted the files of the newer one. No
  real NFS server was run.
- **Cause:** A run relied on directory listings to see a newer generation, and NFS clients cache those.
- **Fix:** A directory has the newest generation in `.coengage-lock`. A run locks that file, which also revalidates it,
  while it takes a generation and while it deletes.
- **Cost:** The destination's file system must support `fcntl` locks.
- **Test:** `tests/log/test_restore_faults.py`.
- **Alternatives and limits:** A lock for the whole run would let one stalled backup stop all later ones.
