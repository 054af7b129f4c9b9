# Retracting events

**Problem.** After 100,000 events with wrong item IDs, release 0.4.0 served only invalid items. Hiding all of them left a 9% overlap with the
good lists. The remedies were deleting the users, or a new cluster.

The options below were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Storage | A record with the range, applied by every reader | Rewriting segments, as for deletions: a wrong range would lose data |
| Undo | A record too, and the last one that covers an event decides | Removing a record by its ID: it can't restore part of a range |
| An import's events | Its offsets, and the `backfill` column | An import ID in every row |
| An import's first offset | The log's newest offset before it starts | Its first acknowledgement: an attempt whose response is lost can save an earlier copy |
| Live state | Publish the same graph again, which replays the log | Subtracting from queues and counters: they have evicted valid entries for good |
| Aggregates | Discard them, but only if the range may precede their cut | Subtracting: they keep neither offsets nor the number of copies |
| Restore | Leave the events out | Translating ranges: a restore gives many commits one offset |

Three things besides the events would have carried bad data past a retraction:

- The controller reuses a tuning while the log's size is stable, and a retraction doesn't change that size.
- Training starts from the served version's encoder and codebooks.
- Servers found each other's activity streams by build ID, so the replayed version could read the old version's stream. They now use the version.

With those, `tests/api/test_retraction.py` gets the same items and scores as before the bad events, after a build and also without one.

## On a real log

A local cluster with two shards served 447,000 Globo events, and got 100,000 live events with random, prefixed items. These are the top 20
of 1,000 affected users, in two runs on a busy machine.

| Step | Invalid items | Overlap with the earlier lists |
| --- | --- | --- |
| The next graph is held | 93% | 4% |
| 3.8 and 4.0 s after `retract`, without a build | 0% | 100% |
| The next graph, first run | 69% | 21% |
| The next graph, second run, tuned again | 0% | 98% |

The first run found a bug: a build that was already running counted as the first after the retraction, and passed the gate. A fuzzer
led to another: the republication made a concurrent rollback fail as superseded.

A dry run took 0.4 s for 3.5M events, 0.7 s for 9.5M, and 0.7 s for an estimate of 12.5M.
