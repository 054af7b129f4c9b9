# A `(str, Enum)` member was sent by its name

Found by an independent model-run test of the input files (files-8), and one of the clients (clients-6).

**Symptom.** Filters and hides used `Category.FOOD` instead of `food`.

**Cause.** `str(value)` calls the subclass's `__str__`.

**Fix.** IDs, values, keys and column options use the string's own content, and `int(value)` for integers.

**Cost.** None.

**Test.** tests/events/test_attribute_values.py: `test_filter_accepts_each_value_of_an_upsert`, and
tests/events/test_id_lists.py: `test_containers_of_names_are_refused`.
