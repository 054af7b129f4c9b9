# After a restore or a long outage, one deletion published an empty graph

Found by an independent model-run test of the fix of core4-1 (graphs4-1). Release 0.5.0 doesn't have it.

**Symptom.** Events waited for longer than `build.history_window`, in a backup or during an outage, and were then published. No further
event arrived. A deletion took the graph from 15,000 events to 0, and the status listed no problem.

**Cause.** A window also has all unpublished offsets, and after a restore it starts at the source's last cut. A
[backdated cut](retraction-with-empty-window.md) recomputed the window from the cut time alone.

**Fix.** The aggregates' description has the new optional field `rule.after_offset`. A backdated cut takes that offset and the stored
start of the window, and expires nothing from aggregates of the same window.

**Cost.** One more etcd read per build. Release 0.5.0 didn't store the offset, so a reread for a graph of that release has only the window by time.

**Test.** `test_rebuild_keeps_the_events_that_were_older_than_the_window_at_their_first_cut` in tests/controller/test_removal_builds.py,
and `test_backdated_cut_has_the_window_of_the_published_cut` in tests/log/test_cut.py.
