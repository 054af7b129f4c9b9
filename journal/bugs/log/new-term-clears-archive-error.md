# A new leader removed the archive's error from the status

Found by an independent model-run test of the operator's tools (tools3-4).

**Symptom.** With an unmounted archive and failing builds, the status omitted the archive's problem at times.

**Cause.** Those failures make the leader resign, and each term's first status preceded its first check of the archive.

**Fix.** A term starts with the previous leader's error.

**Cost.** An outdated error stays until that check ends.

**Test.** tests/archive/test_archive_status.py.
