# `retract --list` omitted retractions

Found by independent model-run tests of builds (builds-5) and of the storage layer (storage-10).

**Symptom.** After a retraction and the undo of the same range, the list had only the undo.

**Cause.** Reads, merges and backups kept only the last record of each range.

**Fix.** No retraction supersedes another. The last one that covers an event still decides.

**Cost.** One row per repeated retraction. Records that 0.5.0 has merged away stay missing from the list; they decide on no event.

**Test.** tests/log/test_retraction_records.py.
