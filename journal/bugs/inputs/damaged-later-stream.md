# A damaged bzip2 or xz stream silently ended the file

Found by an independent model-run test of the input fixes (inputs1-1).

**Symptom.** With one flipped bit near the start of the second of three concatenated streams, `import` saved only the first, and
exited with 0. 0.5.0 did so for xz; the fix of connectors1-8 added bzip2.

**Cause.** Python's `BZ2File` and `LZMAFile` take a later stream that fails in its first read for trailing garbage.

**Fix.** `StreamSequenceReader` decompresses each stream, skips null padding, and raises every error.

**Cost.** Other bytes after the last stream are refused. Not timed.

**Test.** tests/events/test_unusual_files.py: `test_damage_in_a_later_stream_loses_no_row` and
`test_all_concatenated_streams_are_read`.
