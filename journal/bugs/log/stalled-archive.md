# A stalled archive blocked all new versions

**Found by.** An independent model-run test of the storage nodes and the archive (durability-3).

**Symptom.** A new event was in no version after 2,101 s, with a deadline of 60 s.

**Cause.** Calls to the archive had no timeout, so a reread never reached its fallback.

**Fix.** Each call times out after 20 s plus its size at 0.3 MB/s. That counts from the start of its thread, and a
queued call fails once all threads are overdue, so a busy archive is not taken for a stalled one. The controller probes
the archive before a reread, and an overdue build then reads all local segments. `coengage backup` doesn't wait at exit
for a stalled thread.

**Cost.** One small read per reread. A stalled thread can't be stopped.

**Test.** tests/archive/test_archive_moves.py and tests/controller/test_lost_segments.py.

**Rerun.** With a deadline of 60 s, the event was in a version after 72 s with a directory and a retraction, and after
85 s with S3 and an empty worker.
