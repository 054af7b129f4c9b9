# Long IDs got 413

Found by an independent model-run test of earlier reports' leads (followup-8).

**Symptom.** `hide_items` and `delete_users` failed for 10,000 valid IDs.

**Cause.** ID lists were split only by count.

**Fix.** Hides, deletions and batch reads are halved after a 413.

**Cost.** None.

**Test.** tests/api/test_client_liveness.py: `test_id_lists_are_split_after_413`.
