# While the archive stalled, concurrent deletions failed

**Found by** an independent model-run test of the write path (writes2-2).

**Symptom.** The archive had one future timestamp, and stalled. Three threads deleted users without events, and 7 of 20 calls failed.
On release 0.5.0, none of 2,245 did.

**Cause.** Since core2-5, such a scan takes 5 s. A deletion that had waited for another then exceeded its 10 s.

**Fix.** The scan of a deletion that has waited is shortened, to at least 2 s, so that 2 s remain for the commit. None of 21 calls then failed.

**Cost.** More scans are left to the controller (known-2). During the stall, a deletion still took 4 to 8 s.

**Test.** `test_deletion_that_has_waited_ends_its_scan_before_its_deadline` in tests/log/test_deletion_scan_faults.py.
