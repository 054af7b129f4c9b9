# `list_separator` was ignored for typed inputs

Found by an independent model-run test of the input files (files-1).

**Symptom.** `comedy|horror` in a data frame, Parquet or JSON was saved as one value, so `exclude_filter` served the item.

**Cause.** Only the cells of delimited text were split, and the option was not among those checked for applicability.

**Fix.** Text values of every input are split. The elements of a real list stay whole.

**Cost.** With the option, a typed text column is split in Python. Not timed.

**Test.** tests/events/test_attribute_values.py: `test_separator_splits_the_texts_of_every_input`.

**Rejected.** Refusing the option for typed inputs: `pd.read_csv` of MovieLens gives exactly this column.
