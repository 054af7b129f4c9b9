# removal1-4: head_limit doesn't hold if a tier has only head items (open)

**Found by** an independent model-run test of the fixes of deletions and responses (removal1-4). Release 0.5.0 has it too.

**Symptom.** With `head_limit = 0.1` and 30,000 items, a visitor's first 200 results are all head items. With `count=1000`, 700 others follow.

**Cause.** Surplus head items rank last only within their tier. A visitor's first tier is the trending list, which in a large catalog can be all head items.

**Not attempted.** A fix would hold those items back until after the fill. Tuning sets limits by the recall of returning users alone, so under default
settings most of a visitor's trending items would be replaced. The smaller change of answers-16 already [cost new users much](recall-after-response-fixes.md).

**Test.** `test_limit_holds_if_the_first_tier_has_only_head_items` in tests/retrieval/test_head_limit.py, an expected failure.
