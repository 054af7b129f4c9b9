# A header's punctuation stayed in every ID

Found by an independent model-run test of the clients and connectors (connectors2-3).

**Symptom.** `user_id,item_id;;` gave the item `5;;`, the separator `~|~` gave `~5`, and one JSON array per line gave `5]`. Each
import succeeded.

**Cause.** Column names match without their punctuation, so a wrongly split header was accepted.

**Fix.** A file is refused if an ID column's name and most of its first values start or end with the same punctuation. Other
columns are checked only for separators.

**Cost.** A column such as `#item_id` with IDs such as `#5` needs `--id-format text`, or its exact name in `--item-column`.

**Test.** tests/events/test_misread_tables.py: `test_punctuation_of_both_a_name_and_its_values_is_refused`.
