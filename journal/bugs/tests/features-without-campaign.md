# weakened-12: no campaign used an archive, tuning, retractions or current timestamps

**Found by** an independent model-run audit of the tests at 304adf9.

**Fix.**

| Where | Added |
| --- | --- |
| Every workload | Future timestamps, also for users who are deleted and then repeated; `value`; dislikes; current timestamps and `default_timestamp`; users who return after a deletion |
| `--config archive`, and tests/faults/test_archive_faults.py | An archive that must receive events, 30,000 more events so that builds tune, and a retraction and a forced rollback after each build |
| `--config small_memory` | New item IDs until the live memory is full. The workload then requests no build, so the cluster must clear the flag by itself. |

`saved_events` covers all of these events. `removals` requires a current event to be a seed until it is retracted or its user is
deleted, and then to be in no response, trending included.

**Wrong guesses.** We expected dislikes to be missing from `event_count`, and a new item to be a seed of `explain` before a build. Neither is so.
With the tuning events, a new user's pool entry scored 4e-6, below the checker's threshold, so that configuration raises `pool_weight`.

**The first run of `small_memory` failed,** and it is not in CI. Its flood overlapped a restart of all servers, on a machine with a load of 60 on 32 cores.
No event, hide or deletion was wrong.

- `degradation` (2,044 cases) and `availability` (9): the flag lasted 73 s after the flood, and 60 s are allowed. A pending rollback took the first 26 s, and a scheduled
  build the next 39 s. We did not separate the product's share from the machine's.
- `pool` (141) and `broadcast` (16): in graphs with the flood, the items were present, but scored 3e-6 to 8e-6, below the checker's 1e-5. Probably the flood's
  long histories lower a new user's influence, as the tuning events do. The threshold is unchanged.

Both [causes were found later](../memory/small-memory-frames-resent.md).

The archive scenario also backs up during each fault, restores into a new cluster, and gives that graph to `saved_events`.
tests/controller/test_hold_faults.py kills each node in turn while a graph is held.

**Still without a campaign:** undone retractions, live events without any timestamp, and an item's presence in trending.

**Test.** tests/faults/test_checks.py: `test_removed_event_must_not_be_served`.
