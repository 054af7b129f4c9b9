# weakened-9: a duplicate commit passed the test of `rows_read`

**Found by** an independent model-run audit of the tests at 304adf9.

**Cause.** The client could repeat a slow batch, so the test accepted any multiple of the batch from 2 up.

**Fix and test.** tests/controller/test_history.py sends each of its two batches once, by plain HTTP, and expects exactly 800 rows.
