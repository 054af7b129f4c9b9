# Valid Zstandard and bzip2 files were refused

Found by an independent model-run test of the clients and connectors (connectors1-8).

**Symptom.** A leading skippable frame, or an empty bzip2 part, gave an error. A .tar.gz was read as text, without its first
column.

**Cause.** Only the data frame's signature was known, and Arrow's bzip2 stream fails on an empty part.

**Fix.** The signature is known, Python's `bz2` reads such files, and a tar archive is refused.

**Cost.** Not timed.

**Test.** tests/events/test_exact_events.py: `test_empty_parts_of_compressed_files_are_skipped` and
`test_tar_archive_is_refused`.
