# A retry resumed a build whose files were corrupt

Found by a model-run review of the fix of graphs2-3 (builds3-1). Release 0.5.0 doesn't have it.

**Symptom.** Near the deadline, the retry of a rejected publication proposed the same serving file, of which all copies were corrupt.

**Cause.** After a rejection, a file counted as present if a holder listed its name.

**Fix.** A holder must also confirm its checksum. If none does, the build restarts at once.

**Cost.** After a rejected publication, the workers read one copy of each serving file.

**Test.** tests/controller/test_lost_serving_files.py.
