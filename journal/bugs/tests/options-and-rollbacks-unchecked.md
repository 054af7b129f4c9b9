# weakened-13: rollbacks and request options were unchecked

**Found by** an independent model-run audit of the tests at 304adf9: a default response with another group's items passed.

**Fix.** `rollbacks` requires each rollback to publish the graph before the current one, and each older graph to have a rollback request.
`request_options` checks both values of `exclude_seen`, `exclude_items` and `max_per_value`. `groups` requires a default response to have U2I2I
items, and only of its user's group.

**Limits.** Only the absence of items is checked for `exclude_items` and `max_per_value`, not that the best others remain.

**Test.** tests/faults/test_checks.py: `test_wrong_items_are_rejected`, `test_rollback_must_publish_the_previous_graph`, `test_older_graph_needs_a_rollback`.
