# serving-12: a new seed item weighed 0.05 times the history

**Found by** an independent model-run test of the servers (serving-12).

**Symptom.** With a seed item that the version lacked, none of 200 top-10 items came from the seed. The manual gives seed items four times the
history's weight.

**Cause.** Such an item has no list, so it counted only in the item queues, and only among the first three seeds. The history kept all weight of the
item lists.

**Fix.** The item's queue takes the place of its list, with the weight of any other seed item. An item with an empty queue doesn't count.

**Cost.** Up to 512 more entries per request.

**Test.** `test_new_seed_item_weighs_four_times_the_history` in tests/retrieval/test_request_rules.py, and the reference tests.
