# `Recommender.delete_users` accepted invalid IDs

**Found by.** An independent model-run test of the connectors (connectors2-17), in-process.

**Symptom.** It acknowledged an empty ID, which a cluster refuses.

**Cause.** Only hides validated their IDs.

**Fix.** Deletions do too.

**Cost.** None.

**Test.** `test_recommender_refuses_to_delete_an_invalid_id` in tests/events/test_non_rows.py.
