# `explain` omitted new seed items

Found by an independent model-run test of the clients and connectors (connectors2-9).

**Symptom.** For a seed item that the version lacked, `seeds` and all `reasons` were empty, although its queue gave the response's
items.

**Cause.** The user's shard reported only the seeds of the graph's lists.

**Fix.** It also reports the IDs of new seed items. Those with a queue are named, and are reasons for its items. Their order among
other reasons is an estimate.

**Cost.** None. The reply between servers has one more element.

**Test.** tests/api/test_explain_new_seeds.py: `test_new_seed_item_is_named_until_it_is_hidden`.
