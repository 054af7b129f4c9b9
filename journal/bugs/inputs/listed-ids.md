# `unhide --file` misread the output of `list-hidden`

Found by an independent model-run test of the input files (files-10), and one of the responses (answers-14).

**Symptom.** IDs with padding, a no-break space or a joiner stayed hidden, with exit code 0.

**Cause.** The list had the `repr` of such IDs, and was read by the table reader, which trims cells and detects formats.

**Fix.** events/id_lines.py writes and reads one format: a line is an ID as written, or a JSON string. An unquoted line that
may mean another ID is refused; `--id-format text` reads it as written.

**Cost.** A list with stray spaces is refused, where 0.5.0 trimmed it. The last step of the script of answers-14 hides
unquoted, padded lines, so it now ends with that refusal.

**Test.** tests/events/test_id_lists.py: `test_listed_ids_are_read_back`, a property test, and
`test_ambiguous_text_file_needs_an_option`.

**Rejected.** Reading every line literally, as the report suggested: a recall list with a trailing space would then hide
nothing, silently. Applying both spellings: it changes an ID that the caller didn't mean.
