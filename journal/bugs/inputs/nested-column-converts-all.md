# A nested column converted every column to Python objects

**Symptom.** With `--item-column product.sku`, an unused timestamp of `infinity` raised `OverflowError`, a binary `user_id` was refused, and wide files were slow.

**Cause.** Arrow batches were converted to dicts, for the reader of nested records.

**Fix.** `nested_columns.py` flattens structs, maps and lists in Arrow, and computes only the used columns. Reading 300,000 rows of 42 columns
took 29.3, 29.7 and 30.8 CPU-s before, and 0.06, 0.04 and 0.05 after, in alternating runs on a busy machine.

**Cost.** Dicts and Arrow each have an implementation of the rules, which a property test compares. A pandas table still takes the path of dicts.

**Test.** tests/events/test_lake_directories.py: `test_nested_column_converts_no_other_column`, `test_nested_columns_give_the_events_of_nested_dicts`.
