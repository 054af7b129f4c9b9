# A copy takes its original's archive while a copied node doesn't answer

Found by an independent model-run test of the fixes for copies and keys (copies5-1). It is open.

**Symptom.** A cluster was [recovered from one copied disk](copies4-2-recovery-from-one-copied-disk.md), and refused to change the stopped original's
archive. While that storage node was paused, a pending deletion replaced the original's bundle. The original then couldn't read it.

**Cause.** `read_original_directories` counts only the nodes that answer within 10 s, and a leader keeps an empty result for its whole term.

**Fix.** None was tried. The check would have to fail while a node without an answer could change its result.

**Test.** tests/archive/test_copy_detection.py, an expected failure.
