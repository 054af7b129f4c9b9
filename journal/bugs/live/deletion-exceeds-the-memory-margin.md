# removal7-2: a deletion could allocate more than a server's margin

Found by a model-run review of [removal5-3](repeated-bulk-deletions.md).

**Symptom.** With 6 million items, the deletion of 100,000 live events added 122 MiB to a server's private memory. A server keeps only 64 MiB available for deletions. No server was run under a memory limit.

**Cause.** Each live removal writes its item's error bound, so a small deletion allocates nearly all pages of that array. Like other private arrays, it is outside the version's account, and a deletion can't be dropped.

**Fix.** Both margins of a chunk grow by 24 bytes per counter in use, less 32 MiB.

**Cost.** None up to 1.4 million items. From 8 million, a server keeps 160 MiB more available, even after those pages are allocated.

**Test.** `test_margin_covers_a_deletion_in_a_large_catalog` in tests/server/test_live_memory.py.

**Other attempts.** Rejected on paper: in the live state's file, the array would be in the account, but one deletion would still allocate it at once.
