# A comment line became an event

**Found by.** An independent model-run test of the connectors (connectors2-14), in-process.

**Symptom.** In a file of two columns, `# comment, text` was saved as an event of the user `# comment`.

**Cause.** Only a wrong number of cells marked a comment as malformed.

**Fix.** A line that starts with `# ` in an ID column is malformed.

**Cost.** Unquoted IDs of that form need `--id-format text`.

**Test.** `test_comment_with_a_separator_is_no_event` in tests/events/test_non_rows.py.
