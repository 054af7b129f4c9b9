# A large upsert was refused beside upserts of other items

**Found by.** An independent model-run test of the servers (serving-13), after a model's review of the journal (journal-21).

**Symptom.** 10 of 10 requests of 100,000 items got 503 while another server saved 5,000 other items five times per second.

**Cause.** The marker of a commit with over 4,000 keys had no hashes, and conflicted with every key. A conflict also refused all
batches of its group.

**Fix.** Such a marker holds its segment's descriptor, and a delayed writer reads the keys from the segment. Only the batches with
a common key are refused, and the others are committed.

**Cost.** A writer that is over 0.3 s late reads the large segments that overtook it. Markers have format version 2. A slow upsert
that shares an item with a later one got 503 until the fix of journal-21.

**Test.** `test_only_writes_of_the_same_id_conflict` in tests/log/test_commit_order.py.

**Other attempts.** A Bloom filter was rejected on paper: 100,000 lookups per marker need so low an error rate that it saves
little over the hashes. Dropping only the superseded rows needs a new segment, during which further writes arrive.
