# Merges could starve a catch-up

**Found by** a model-run review of this journal (journal-18): a slow node had once needed five passes.

**Symptom and cause.** A pass failed if a merge replaced a segment before it was copied, and the next pass started from a new
catalog. With a merge before every copy, the catch-up of 0.5.0 didn't end within the test's 60 s.

**Fix.** A catch-up needs only the segments of its first catalog that still exist. That set only shrinks. A later commit or
merge has a majority of copies without this node, because the node's copies don't count meanwhile. We didn't follow each merge to its
output, which could be merged again without end.

**Cost.** A node can be up before it has such an output. It counts that as a missing copy, and restores it in a later pass.

**Test.** `tests/log/test_catch_up_during_merges.py`.
