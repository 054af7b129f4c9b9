# The backup of a restored cluster could restore to an empty graph

Found by an independent model-run test of the core (core7-1).

**Symptom.** With `build.history_window`, a restored cluster served the backup's old events, and then received only events of weight 0.
The cluster restored from its own backup answered with no item, without a flag or a problem.

**Cause.** A backup stored the graph's cut time, from which a restore derives the source's window. After a restore, that window starts
earlier than its length before the cut.

**Fix.** A backup stores the last cut time that gives the graph's window. For other graphs, that is the cut time.

**Cost.** Up to two more reads of aggregates from etcd per backup. The format is unchanged.

**Test.** `test_backup_of_a_restored_cluster_covers_its_extended_window` in tests/controller/test_restored_window.py.
