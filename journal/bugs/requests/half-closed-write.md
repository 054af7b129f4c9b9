# A write whose client half-closed got 400

**Found by.** A model's review of the journal (journal-38).

**Symptom.** By design, any write whose end of input had arrived was refused.

**Cause.** A half-close looks like the close of a client that has given up.

**Fix.** Such a write is saved unless it has waited for 0.3 s, and then it gets 503. It follows no write of the same ID that
arrived later at all.

**Cost.** None.

**Test.** `test_client_can_half_close_after_a_write` in tests/server/test_write_order.py.

**A regression.** The first version compared the lowest estimate of the write's age, so an abandoned write was saved after a pause of
just over 0.3 s, and `test_write_whose_client_disconnected_during_a_pause_is_dropped` failed. The highest estimate now decides.
