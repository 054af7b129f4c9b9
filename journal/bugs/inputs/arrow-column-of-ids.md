# An Arrow column was refused as a list of IDs

Found by an independent model-run test of the clients and connectors (connectors2-13).

**Symptom.** `hide_items(table["item_id"])` raised InvalidInputError, although the error for a table asks for its column.

**Cause.** Iterating an Arrow array yields Arrow scalars.

**Fix.** The column is converted to Python values. A float32 column is still refused.

**Cost.** None.

**Test.** tests/events/test_misread_tables.py: `test_arrow_column_is_a_list_of_ids`.
