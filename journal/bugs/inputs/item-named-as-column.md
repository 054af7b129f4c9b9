# An item named like a column stopped the import

Found by an independent model-run test of the input fixes (inputs1-6).

**Symptom.** The item `Country` in a table with the column `country` was refused as a second header. The fix of connectors1-9
introduced this.

**Cause.** With one ID column, one cell in any spelling made a header.

**Fix.** Another spelling of an attribute's name needs a second name in its row. The exact spelling is still refused, as in 0.5.0.

**Cost.** None.

**Test.** tests/events/test_unusual_files.py: `test_item_may_resemble_the_name_of_a_column`.
