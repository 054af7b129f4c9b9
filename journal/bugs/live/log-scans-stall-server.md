# history-11, followup-7: reads that scan the log stalled ingest and the live state

**Found by** an independent model-run check of clients' histories (history-11), and by a follow-up test for the hidden list (followup-7).

**Symptom.** 20 `GET /v1/items` a second flagged 63 of 67 recommendations, and 15 of 66 writes timed out.

**Cause.** Each request read every attribute and hide segment in the main process, without a limit, and continued after its client had left.

**Fix.** `limit_log_scans` covers item reads, the hidden list, user exports, the example user, and the count and list of retractions. Each runs one
scan at a time, for at most 120 s. While others wait, a scan is followed by a pause of its own duration, up to 0.25 s. A request gets 503 after a wait of 5 s, or
behind 64 others. The request process reports a closed connection within 0.5 s, which cancels the scan. A retraction's write is outside the limit, so it is never cancelled halfway.
The script now has 67 of 67 unflagged reads, and 66 of 66 successful writes.

**Cost.** Concurrent calls of one such route get at most half of a server's event loop. A client that half-closes its connection gets 400 if its scan takes over 0.5 s.
Every request of the main process sets one more timer.

**Test.** tests/server/test_log_scans.py. All its tests fail without the limit.
