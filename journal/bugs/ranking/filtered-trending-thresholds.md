# answers-6: one account led a filtered trending list

**Found by** an independent model-run test of the responses (answers-6).

**Symptom.** With `trending_min_users = 5`, one click of a new account made an item first in 20 of 20 categories.

**Cause.** The lists of attribute values applied neither `trending_min_users` nor the minimum count.

**Fix.** They apply both. An item below them ranks by its popularity. The list is still normalized to its own sum, because its popular items need a
weight too.

**Cost.** None in speed.

**Test.** `test_filtered_trending_has_the_thresholds_of_the_trending_list` in tests/retrieval/test_request_rules.py. A test in
tests/retrieval/test_filters.py relied on one user's trend, and now has two users.
