# A dict in `exclude_filter` excluded nothing

Found by an independent model-run test of the clients and connectors (connectors3-5).

**Symptom.** In Python, `exclude_filter={"category": {"$in": ["adult"]}}` returned items of that category.

**Cause.** The dict's keys became the values.

**Fix.** The clients and `Recommender` refuse a dict.

**Cost.** To use a dict's keys as values, pass `.keys()`.

**Test.** tests/events/test_filter_values.py.
