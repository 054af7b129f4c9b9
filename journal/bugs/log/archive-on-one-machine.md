# One machine's disk became the archive

**Found by.** An independent model-run test of the storage nodes and the archive (durability-4).

**Symptom.** The machine of the leader and one storage node lacked the archive's mount. Its own disk got the bundle, all
local copies were deleted, and 2,400 events were lost with the machine.

**Cause.** Merges were retried until the one node that saw the controller's owner file succeeded. Only the controller
then checked the result.

**Fix.** Before a bundle's commit, a majority of the storage nodes reads the owner file, the index and every new
segment. That also covers rewrites by erasure and retention. The collector deletes files only if a majority of etcd's
members returns the same state, bundles and pin.

**Cost.** Each archived byte is read twice more with three storage nodes. Storage nodes have a new route.

**Test.** tests/archive/test_archive_moves.py.

**Rerun.** The original case times out, because it waits for the bundle. Waiting for its refusal instead, all three
storage nodes had the events after the machine's replacement.

**Independent check** by a model that did not write the fix. The script is wrong for this fix, because it waits for the bundle
that must be refused. The test ended at that refusal. It now also replaces the machine and reads all events, as the script does.
