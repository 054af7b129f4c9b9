# With an empty history window, deleted users stayed in graph files

Found by an independent model-run test of the operator's tools (tools1-7).

**Symptom.** After the erasure of the last users with events in the window, every build failed, and their IDs stayed on the server and
the worker.

**Cause.** The refusal of [builds-8](../build/retraction-with-empty-window.md). It also took segments whose rows were all erased for a
window in which nothing was saved.

**Fix.** A window with such segments is built normally. One without segments is built while the current or the previous graph predates
a deletion. The refusal of a graph without a configured event type yields too, unless a type of the served graph was removed from the
configuration.

**Cost.** Up to two builds per deletion while a feed is paused.

**Test.** tests/controller/test_removal_builds.py: `test_empty_window_gets_the_served_events_without_the_removed_ones`.
