# review-1: a server retained 2 MB per deletion request

**Found by** an independent model-run review of the design (review-1).

**Symptom.** 300 single deletions grew the main process by 561 to 578 MiB in the review, and by 1,108 MiB when repeated before this fix.

**Cause.** The activity log stored a view of a few rows of the writer's buffer, which has room for 166,032. No limit counted the log.

**Fix.** The log copies the rows that it keeps, and its size is part of the version's account. Removals count toward a build request.

**Cost.** One copy of 40 bytes per live event.

**Test.** `test_single_deletions_retain_only_their_activities` in tests/retrieval/test_live_state_size.py failed with the fix reverted.
