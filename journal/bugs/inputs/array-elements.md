# An SQL array lost the value None

Found by an independent model-run test of the input fixes (inputs1-4).

**Symptom.** The cell `{Low,None}` was saved as `Low`. `{18-25,<18}` and `{rock,'90s}` were refused. The fix of files-7 introduced
this.

**Cause.** Python's missing values and quotes applied to every list.

**Fix.** A PostgreSQL array is read by its own syntax. Beside unquoted text, only `NULL` and `null` are missing. DuckDB's `[None]`
equals Python's list, and is still empty.

**Cost.** Up to two more patterns per distinct list cell. Not timed.

**Test.** tests/events/test_unusual_files.py: `test_array_elements_keep_their_text`.
