# A reread that ran out of time after only retracted rounds published an empty graph

Found by an independent model-run test of builds (graphs7-1).

**Symptom.** With a short deadline, a retraction of the newest 30 rounds published a graph with 0 events and `history_complete: false`.
Responses were empty until later builds reached the 1,500 older events.

**Cause.** A reread goes from the newest offset to the oldest, and its time limit ignored that no row had counted yet.

**Fix.** If the aggregates have no used event at that limit, the build merges up to two more rounds, of the newest segments that are not wholly retracted.
A merge is idempotent, so they stay marked as unread, and a wrong choice changes no complete graph.

**Rejected.** Reading on until an event counts: a retraction of a whole large log would be published days late.

**Cost.** Up to two rounds after the limit. If those have no used event either, an incomplete graph can still be empty, as any such graph may lack old events.

**Test.** `test_reread_without_time_skips_retracted_segments_to_keep_events` in tests/controller/test_unreadable_history.py.
