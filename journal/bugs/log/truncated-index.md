# A truncated index made a bundle unreadable, unnoticed

**Found by.** An independent model-run test of the durable log (storage-7).

**Symptom.** `export-user` got 503 while the status had no problem.

**Cause.** The listing's comparison had the index's listed size on both sides. The index was also the only copy of the
segments' descriptors.

**Fix.** The listing reads and verifies each index. An index has a second copy, which readers fall back to, and from
which the listing restores it and reports that. The first listing adds the copy to the bundles of 0.5.0.

**Cost.** Three reads of each index per hour, and one more file per bundle.

**Test.** tests/archive/test_archive_damage.py.

**Alternatives and limits.** Storing the index's size would have found truncation, but neither a flipped bit nor a way
to read the intact segments.
