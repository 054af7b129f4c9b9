# A paused node's upload put an erased user back

**Found by.** An independent model-run test of the durable log (storage-4).

**Symptom.** 60 s after `erased_offset` covered a deletion, an object in S3 had the user's events.

**Cause.** A directory lost its mark after one cleanup, although an abandoned request's thread could still write to it.

**Fix.** Storage nodes and workers list their running writes, including threads whose callers are gone. A node lists an
upload, and then checks in etcd that it is still expected. The collector changes that state, asks all nodes, and only
then lists the directory and removes the mark. The erasure monitor also waits for abandoned merges of local segments.

**Cost.** Marks stay while a node doesn't answer, and each upload takes one more etcd read. A request that the S3 server
applies after its client has died or given up is found only by the hourly listing.

**Test.** tests/archive/test_archive_moves.py.
