# Garbage collection misses a file whose `stat` fails

**Found by** a model's review of the code (trends2-1). It is open.

**Symptom.** In process, a node's listing omits such a file. By the code, it is then not deleted, and `erased_offset` advances. No cluster was run.

**Cause.** `FileStore.list_files` counts an unreadable file as missing, which repair needs. Garbage collection and the erasure monitor use the same listing.

**Fix.** None was tried. A size of 0 would suit repair, but callers that compare only names would count the file as a copy.

**Test.** tests/log/test_unreadable_garbage.py, an expected failure.
