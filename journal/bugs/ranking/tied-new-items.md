# Replicas ordered tied new items differently

**Found by** a model-run review of the fixes of responses, as a lead. A test of the engine reproduced it.

**Symptom.** 50 new items with five clicks each trended in another order if the clicks were applied in another order.

**Cause.** A count is rounded with a dither, which depended on the user and on the item's key. Servers apply the shards in different orders, and give new
items different keys. Keys also decided which tied items were among a half-life's best 512.

**Fix.** A new user's dither follows the item's number of users, and no dither depends on a new item's key. A tie at the cutoff follows `sort_by_item`.

**Limits.** Events with different times or weights are still rounded in the order of their arrival, so nearly equal counts can swap. An exact sum would need
wider counters. The 4,096 leaders are in buckets by key, so ties among more new items than a bucket holds can differ too.

**Cost.** A refresh of the trending list sorts up to 4,096 items per half-life if its cutoff has a tie.

**Test.** `test_tied_new_items_trend_in_the_same_order` in tests/retrieval/test_replica_equality.py.
