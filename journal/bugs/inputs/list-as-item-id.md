# `hide --file` took a cell's list for one ID

Found by an independent model-run test of the clients and connectors (connectors2-4).

**Symptom.** `import` reads `['tent', 'stove']` as two items. `hide` and `import-items` changed neither, and succeeded.

**Cause.** Only the converter of events looked for lists.

**Fix.** Item tables refuse such a cell, as they refuse a list in JSON.

**Cost.** An ID that looks like a list needs `--id-format text`.

**Test.** tests/events/test_misread_tables.py: `test_list_in_an_id_cell_of_an_item_table_is_refused`.
