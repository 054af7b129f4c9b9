# An earlier upsert replaced a later one within a commit

**Found by.** An independent model-run test of the storage layer (storage-1).

**Symptom.** 1 of 100 trials without a fault kept the old value.

**Cause.** A commit's batches were in the order in which their decoding had ended.

**Fix.** They are sorted by arrival. Each retraction has its own commit, because readers ordered those of one commit by their
text.

**Cost.** Concurrent retractions at one server are saved in turn.

**Test.** `test_commit_follows_the_order_of_arrival` in tests/log/test_commit_order.py.
