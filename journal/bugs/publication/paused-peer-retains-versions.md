# serving-3: a paused server made a healthy one leak every version

**Found by** an independent model-run test of the servers (serving-3).

**Symptom.** While one server was paused, a busy server of another shard grew by one version per build, until it was killed.

**Cause.** The handler of the paused server's activity stream waited in a write, and so kept the live state mapped. The allocator freed files
oldest first, and waited for a mapped one, so all later versions queued behind it.

**Fix.** Closing a sender aborts its subscribers' connections. The allocator moves a mapped file to the end of its queue.
The script's shared memory now stays at 178 MiB.

**Cost.** A subscriber loses the unsent frames of a version that is being unloaded, and asks another replica if it still needs them.

**Test.** The first two tests of tests/server/test_version_release.py. Both fail with the fix reverted.
