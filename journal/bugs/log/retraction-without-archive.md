# A retraction published an empty graph

Found by an independent model-run test of the build fixes (core3-1).

**Symptom.** With the archive unmounted and no new events, a retraction emptied all responses.

**Cause.** The fix of storage2-1 also accepted the failure of the whole archive.

**Fix.** Only new events accept that.

**Cost.** The retraction waits for the archive, as in 0.5.0.

**Test.** tests/controller/test_open_publication_faults.py. The script of the find was not rerun.
