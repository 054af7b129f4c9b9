# Full disks waited forever for a bundle

**Found by.** An independent model-run test of damaged disks (damage-7).

**Symptom.** Ingest got 503 beside a healthy archive, and 0 of 10,000 merged events moved.

**Cause.** A bundle waited for 1/16 of the archive or a span of a day, and both need events that full disks refuse.

**Fix.** A bundle is also due if a storage disk has less free space than the waiting segments or 192 MiB, or if its
oldest segment is a day old by the clock.

**Cost.** While any disk is nearly full, each build can add a small bundle.

**Test.** tests/archive/test_archive_moves.py.
