# removal1-4: head_limit doesn't hold if a tier has only head items

**Found by** an independent model-run test of the fixes of deletions and responses (removal1-4). Release 0.5.0 has it too.

**Symptom.** With `head_limit = 0.1` and 30,000 items, a visitor's first 200 results are all head items. With `count=1000`, 700 others follow.

**Cause.** Surplus head items rank last only within their tier. A visitor's first tier is the trending list, which in a large catalog can be all head items.

**Fix.** Surplus head items wait across all tiers, the fill included. Tuning no longer sets `head_limit`, so visitors' default responses don't change.
[answers-16](../ranking/head-limit-small-counts.md) has the design and the cost.

**Test.** `test_limit_holds_if_the_first_tier_has_only_head_items` in tests/retrieval/test_head_limit.py.
