# One overtaken item refused a whole upsert

**Found by.** A model's review of the journal (journal-21).

**Symptom.** A slow upsert got 503 if a later one had changed any of its items. Beside a steady feed, each retry did too.

**Cause.** A batch was the unit of a conflict, and an item was its key.

**Fix.** The key is an item's attribute. The commit's descriptor gets a bitmap of the overtaken rows, which readers skip. The result
is the same as if the slow upsert had been saved first. Hides and unhides follow that rule too.

A write still gets 503 if it is 0.3 s late and has no row left, or if an omission could lose the newer value: for 30 s after a step of the clocks,
after a write that precedes the server's first of that kind, or if it arrived between two requests of a commit with over 4,000 rows.

**Cost.** A descriptor field of at most one bit per row, until the first merge. An overtaken commit synchronizes its clock once. An
upsert hashes each row, not each item. Of two concurrent writes, the one with the lower offset may win.

**Test.** `test_slow_upsert_saves_the_items_that_were_not_overtaken` in tests/log/test_commit_order.py, and
tests/log/test_overtaken_writes.py.

**Other attempts.** Rejected on paper: a new segment without the rows is overtaken again during its upload. Trusting the times alone
would silently drop a write that follows an acknowledged one across a step back of the clocks.
