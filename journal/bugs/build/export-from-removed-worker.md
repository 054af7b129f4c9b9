# Export files of a removed worker got 503 instead of 410

Found by an independent model-run test of the operator's tools (tools1-6).

**Symptom.** `coengage export` retried for 125 s, and then called a healthy server unavailable.

**Cause.** Only a holder's 404 counted as a lost file.

**Fix.** A file is also lost if none of its holders is a live or down worker.

**Cost.** One read of the members after a failed download.

**Test.** tests/server/test_lost_export_files.py.
