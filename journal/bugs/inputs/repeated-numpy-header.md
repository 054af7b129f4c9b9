# A repeated header of `numpy.savetxt` stopped an import

**Found by.** An independent model-run test of the input fixes (inputs2-5).

**Symptom.** The second `# user_id,item_id` of concatenated files was an invalid row. 0.5.0 skipped it.

**Cause.** The fix of connectors2-14 marked comments before repeated headers were found.

**Fix.** A repeated header is no comment.

**Cost.** None.

**Test.** `test_repeated_header_of_numpy_is_no_comment` in tests/events/test_unambiguous_files.py.
