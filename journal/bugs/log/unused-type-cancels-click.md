# known-1: an event of an unused type cancelled a click

**Found by** a model-run review of the known issues of release 0.5.0 (known-1).

**Symptom.** The manual says that a type with a weight of 0 or less is saved but not used. Yet such an event cancelled the user's
click, and the item was recommended to that user again.

**Cause.** Half of an unfinished feature had landed: the build and the live writer treated these types as dislikes and impressions,
but requests never excluded dislikes. The same path had other effects. An item with only such events got an index, and so lost
the weight of a new item. A user with only such live events got a cluster.

**Fix.** The path is deleted. `fold_pairs` counts these events in `event_count` and the checksum, and drops them before it numbers
users and items. The live writer skips them before it allocates anything.

**Cost.** None in speed. Item IDs lose an unread column of 4 bytes. A graph of 0.5.0 lacks the cancelled clicks until the next build.
Their share of the event budget was [a separate bug](../build/unused-types-in-event-budget.md).

**Test.** `test_types_without_a_positive_weight_change_no_response` in tests/api/test_event_identity.py requires equal responses
with and without such events, fitted and live. Both cases failed before. In tests/graph/test_aggregation.py, the plain fold no longer has dislikes, and
the test that a dislike wins a tie is deleted with that rule.
