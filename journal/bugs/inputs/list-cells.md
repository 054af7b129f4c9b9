# List cells were split wrongly

Found by an independent model-run test of the input files (files-7).

**Symptom.** DuckDB's `[Shoes, 'Toys, Games']` and NumPy's `[ 9.5 10. ]` were saved with quotes, or split at the wrong
places.

**Cause.** Every bracketed cell that was not a plain Python list went to a CSV parser, which accepts anything.

**Fix.** One tokenizer in events/item_cells.py reads quoted and bare elements, NumPy's scalars and tuples. It refuses stray
quotes, nested lists, `...` and other objects' `repr`.

**Cost.** Not timed. Each distinct cell is parsed once, as before.

**Test.** tests/events/test_attribute_values.py: `test_list_cells_of_each_writer_are_exact` and
`test_unknown_list_syntax_is_refused`.
