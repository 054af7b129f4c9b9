# `hide --file` missed an ID that was stored with a no-break space

**Found by.** An independent model-run test of the input fixes (inputs2-1).

**Symptom.** A table with that exact ID hid another one and succeeded, even with `--id-format text`.

**Cause.** The fix of connectors2-6 trimmed every cell, but 0.5.0 and the other formats store such IDs as written.

**Fix.** `--id-format text` keeps the spaces of IDs. Without it, `hide` and `unhide` refuse the cell, as they do in a .txt file.

**Cost.** A hide list with a stray no-break space needs an edit. `import` and `import-items` still trim by default.

**Test.** `test_id_format_text_keeps_unicode_spaces` in tests/events/test_unambiguous_files.py.
`test_unicode_spaces_around_a_value_are_removed` now reads its table as `import-items` does.
