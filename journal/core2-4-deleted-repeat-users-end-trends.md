# Deleting repeat users ends other users' trends

**Found by** an independent model-run test of the core (core2-4). It is open.

**Symptom.** An item that 50 users had made first for a visitor fell to rank 513, without a flag, when 10 users were deleted who had
clicked it daily for 100 days. The next build restored it.

**Cause.** A history has one time per user and item. A removal subtracts all of the pair's events at the newest time, but the build decayed each by its own.

**Fix.** None was implemented. An exact removal needs each pair's decayed counts in the histories, which changes their format and size.
Rejected on paper: subtracting only the newest event would leave a deleted user's recent repeats in the counts.

**Test.** tests/api/test_deleted_repeat_users.py, an expected failure.
