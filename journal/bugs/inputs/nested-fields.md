# Nested events lost their fields, or got the product's time

Found by an independent model-run test of the input files (files-9).

**Symptom.** With `events.id`, three purchases became one click. With `product.sku`, the event got `product.created_at`.

**Cause.** Whether the named child was called `id` decided whether its siblings were the event's fields.

**Fix.** The elements of a list are events, and so is an object with both IDs, or with the named type or time. In another
object, an alternative name is refused with the option. Named columns in two lists are refused instead of giving their cross
product.

**Cost.** Some inputs need `--timestamp-column` or `--event-type-column` now.

**Test.** tests/events/test_exact_events.py: `test_elements_of_a_list_are_events`,
`test_time_of_a_nested_item_is_not_the_events` and `test_two_lists_give_no_cross_product`.

**Rejected.** Refusing `user.created_at` beside `user.id` too: 0.5.0 rightly ignored it, and running consumers would have
stopped.
