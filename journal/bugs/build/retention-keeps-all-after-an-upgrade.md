# With a graph of release 0.5.0 and a paused feed, retention deleted nothing

Found by an independent model-run test of builds (graphs7-3). It was in no release.

**Symptom.** After an upgrade without a new event, expired events from before the served graph's window stayed in the log. Release 0.5.0 deleted them.

**Cause.** Retention [keeps the newest graph's window](retention-empties-graph.md), and took 0 for the `after_offset` that 0.5.0 didn't store.

**Fix.** Retention and backdated builds use the same [inferred offset](backdated-reread-after-an-upgrade.md).

**Cost.** None.

**Test.** `test_retention_after_an_upgrade_keeps_only_the_newest_graphs_window` in tests/controller/test_empty_graphs.py.
