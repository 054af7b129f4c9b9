# removal1-2: with a head_limit, small requests scanned the catalog

**Found by** an independent model-run test of the fixes of deletions and responses (removal1-2). The fix of [answers-16](../ranking/head-limit-small-counts.md) caused it.

**Symptom.** With `head_limit = 0.25` and 120,000 items in 40 categories, a request for 10 items of distinct categories took 1,818 µs. It took 33 in
0.5.0 (the best of 7 batches of 500, on a busy machine).

**Cause.** With a limit, each request selected 200 results. Under `max_per_value` there were only 40, so it read all tiers and the whole fill.

**Fix.** The selection ends after the tier that gives it `count` results, with enough of them outside the head. The responses are the same.
That request now takes 65 µs.

**Cost.** A request whose values are all taken by head items still reads everything.

**Test.** The first two tests of tests/retrieval/test_head_limit.py.
