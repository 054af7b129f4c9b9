# The first graph after a restore was empty if the backup's newest events didn't count

Found by an independent model-run test of the operator's tools (tools4-2).

**Symptom.** With `build.history_window`, a bad feed was stopped and retracted, and the cluster served 3,000 events. Its backup was restored
more than one window later. The new cluster served 0 events, without a flag or a problem. Newest events with a weight of 0 did the same.

**Cause.** The first window starts at the latest at the backup's newest event, which may not count. A build that finds no used event
falls back to the served graph's window, but a restored cluster has no graph.

**Fix.** The first build after a restore falls back too. Its second cut starts `build.history_window` or `build.freshness_deadline`,
whichever is longer, before the source's published time. That covers the source's graph, unless the source had missed its deadline.

**Cost.** One more cut and merge in that case. If the window is shorter than the deadline, that graph can have more old events than the source's.

**Rejected.** Taking the time of the newest restored event misses the types without a positive weight.

**Test.** tests/controller/test_restored_window.py.
