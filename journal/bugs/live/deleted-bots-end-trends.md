# removal1-1: deleting bots ended other users' trends

**Found by** an independent model-run test of the fixes of deletions and responses (removal1-1). Release 0.5.0 has it too.

**Symptom.** An item that 50 users had made first for a visitor fell to rank 513, without a flag, when 10 click-fraud accounts were deleted.
The next build restored it.

**Cause.** A build's trending counts omit bots, but a deletion subtracted their whole histories from those counts.

**Fix.** A history's header marks a bot, in a field that the unreleased format version 5 had left unused. A bot's removals have the lowest
level. Level 0 would leave them out of the checksum.

**Cost.** None in size. Graphs of earlier releases have no marks, so they keep the bug until the next build.

**Test.** tests/api/test_deleted_bots.py.

**Since format version 7.** A deletion subtracts nothing from the version's counts, so this fix and its tests are gone. See [Short history rows](../../decisions/memory/short-history-rows.md).
