# `--id-format text` removed spaces inside quotes

Found by an independent model-run test of the input fixes (inputs4-7).

**Symptom.** A hide of the cell `"stove "` succeeded, and the item with that ID was still served.

**Cause.** Cells were trimmed after Arrow had removed their quotes.

**Fix.** With that option, a quoted ID keeps its whitespace. Unquoted cells and spreadsheets are trimmed as before.

**Cost.** Such a cell gives another ID than in 0.5.0. With that option, a block with quotes and padded IDs is also split in Python.

**Test.** `test_id_format_text_keeps_whitespace_inside_quotes` in tests/events/test_ambiguous_syntax.py.
