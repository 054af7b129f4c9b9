# The status reported 0 pending deletions

**Found by.** An independent model-run test of the durable log (storage-9), and one of the operator's procedures
(operator-11).

**Symptom.** Without a controller, the count stayed 0 after two deletions.

**Cause.** The status returned the last leader's figures. With a leader, they were also up to a pass old.

**Fix.** `log.erasure` is null without a leader. With one, the status adds the deletions after the last measured one,
which it detects by a key that each deletion writes.

**Cost.** One more etcd write per commit of deletions, and one more read per status. After a deletion, the status reads
the recent descriptors until the next pass, or omits the figures above 10,000.

**Test.** tests/log/test_maintenance_progress.py.
