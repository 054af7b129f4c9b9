# answers-9: hidden items used up the trending list

**Found by** an independent model-run test of the responses (answers-9).

**Symptom.** With 8,000 hidden, recently active items, a visitor got none of 20 new trending items.

**Cause.** The writer keeps 16 leaders in each of 256 buckets, and requests removed the hidden ones afterwards. Items that a deleted user's items had
displaced didn't return either.

**Fix.** A hidden item is no leader. If a hide or a removal takes a leader below the others of its full bucket, the writer refills that bucket from
the counters, once per call.

**Cost.** A refill reads 1/256 of the counters in use.

**Test.** `test_removed_items_do_not_use_up_the_trending_list` in tests/api/test_deleted_users.py.
