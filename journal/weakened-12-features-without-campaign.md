# weakened-12: no campaign used an archive, tuning, retractions or current timestamps

**Found by** an independent model-run audit of the tests at 304adf9.

**Fix.**

| Where | Added |
| --- | --- |
| Every workload | Future timestamps, also for users who are deleted and then repeated; `value`; dislikes; current timestamps and `default_timestamp`; users who return after a deletion |
| `--config archive`, and tests/faults/test_archive_faults.py | An archive that must receive events, 30,000 more events so that builds tune, and a retraction and a forced rollback after each build |
| `--config small_memory` | New item IDs until the live memory is full. No build is requested, so the servers must clear the flag by themselves. |

`saved_events` covers all of these events. `removals` requires a current event to be a seed until it is retracted or its user is
deleted, and then to be in no response, trending included.

**Wrong guesses.** We expected dislikes to be missing from `event_count`, and a new item to be a seed of `explain` before a build. Neither is so.
With the tuning events, a new user's pool entry scored 4e-6, below the checker's threshold, so that configuration raises `pool_weight`.

**Still without a campaign:** held graphs, restores, undone retractions, live events without any timestamp, and an item's presence in trending.

**Test.** tests/faults/test_checks.py: `test_removed_event_must_not_be_served`.
