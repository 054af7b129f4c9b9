# A retry with future timestamps restored a deleted user

**Found by.** An independent model-run test of the manual's caveats (known-2).

**Symptom.** A batch with timestamps 30 s ahead was saved, its user was deleted, and the batch was sent again. All 3 events
counted.

**Cause.** A deletion removed later copies only by comparing their timestamps with its time.

**Fix.** A descriptor has its segment's highest timestamp. A deletion reads its users' slots of the segments whose highest
timestamp is still in the future, and stores a 32-bit hash of each such event. Readers drop the events with these hashes, and a
repeated deletion inherits them. `Recommender` does the same for `send_events`.

A deletion whose scan ends early says so in etcd, and the controller reads the rest without a limit. It saves the missing hashes as an
amendment: a deletion record with `cutoff_ms` -1, which removes only what it lists. The next build removes such copies from the aggregates.
Until then, merges keep the deleted events that no tombstone lists, and no erasure pass covers the deletion.

**Still open.** A copy counts between such a deletion and its amendment, and a server that has applied it keeps it until the next version.
Only a read of the original distinguishes a copy from a returning user's event, so closing that gap would make the deletion, or the
user's events, wait for the whole log. An original is never listed if it has expired, or has no intact copy.

**Cost.** Each deletion reads the catalog, and at most 128 MiB of segments for 4 s, newest first. Segments of earlier releases
lack the field, so they are read too. The controller's scans take at most a tenth of the time, and delay erasure by their length.
A tombstone takes 12 more bytes of memory. The new field and columns have defaults, so the
segment format stays at version 3.

**Test.** tests/log/test_future_timestamps.py, where the open part is an expected failure, tests/log/test_deletion_scans.py and
tests/controller/test_amended_deletions.py.

**Other attempts.** Rejected on paper: moving the deletion's time to the user's highest timestamp erases a returning user until
then. Dropping every event that is ahead of its acknowledgement erases a user with a fast clock, and misses a later retry. An
index of all future-dated events would have no limit, but is a new record type and a second commit for each batch from a fast
clock.

**Why the gap stays.** Take two logs that differ only in whether an unread segment has the original. The same event must be dropped in
one and count within 1 s in the other. So a fix must wait for that segment, or have indexed it, and no index covers earlier releases'
segments. None of these was built:

| Option | Why not |
| --- | --- |
| Acknowledge the deletion after its amendment | In a large log, or without the archive, every deletion would time out. Copies would still count meanwhile. |
| Refuse the user's events until then | A batch is saved whole, so one returning user would stop a Kafka consumer or an import for the whole scan. |
| Withhold them until then | Every returning user would get wrong responses, instead of only one with a resent, future-dated event. |
| Republish the graph after an amendment, as after a retraction | It only shortens the gap in responses, and makes all servers replay the log per amendment. |

**Second fix, for a small log under load.** The argument above covers only a log that is too large to read. But on a loaded machine, the scan also timed out on 60,000
events: it had 4 s, and then started again with 1 s. Each read of the catalog or of a group of segments now restarts the 4 s, up to 7 s of the request's 10. That alone only moves the
limit. So a scan of at most 8 MiB and 256 local segments that times out no longer commits an incomplete deletion: it gets 503, which a retry cures. Larger scans can't be
refused like that, because a slow archive would then refuse every deletion for good. tests/log/test_paused_deletion_scan.py has both cases.

We also checked two narrower forms of the rejected options, on paper. Withholding only the events up to the unread segments' highest timestamp withholds all of them once one client
has sent a wrong year. Letting a retry resume its scan would acknowledge only complete deletions, but needs state across requests and servers, and no deletion would end during an outage of the archive.
