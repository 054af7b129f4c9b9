# answers-16: head_limit had no effect at small counts

**Found by** an independent model-run test of the responses (answers-16).

**Symptom.** With `head_limit = 0.1` and `count=20`, all 20 items were head items.

**Cause.** The quota was a share of 200 results, so that a response is a prefix of a longer one. Each tier also had a quota of its own.

**Fix.** With a limit, a request selects at least 200 results. Within those, a head item waits until the quota of its rank admits it, and the
response is the prefix. Tiers share the quota.

**Cost.** With a limit, a small `count` takes as long as 200. Tuning sets limits by recall@200, so recall@20 can fall where it sets one.

**Test.** `test_head_limit_holds_for_every_count` in tests/retrieval/test_request_rules.py. The reference has the same rule, and the expected order
in `test_surplus_head_items_rank_below_other_candidates` follows it.
