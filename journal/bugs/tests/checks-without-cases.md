# weakened-18: checks that could hardly fail, or had no case

**Found by** an independent model-run audit of the tests at 304adf9.

| Check | Before | Now |
| --- | --- | --- |
| `publication` | 4 hours, in runs of minutes | A `freshness_deadline` of 120 s, not counting faults and the first build |
| `staleness` | Accepted the flag on a fresh graph | `freshness` rejects it, unless a fault followed the cut |
| `shard_isolation` | Skipped timeouts, and all overlapping faults | Counts the remaining servers' timeouts, and ignores faults of workers and controllers |
| Any | Passed without a case | Fails the campaign, unless `--optional-check` names it or the configuration excludes it |

**Limits.** The workload requests most builds, so the schedule itself is hardly checked. With a history window, `saved_events` still bounds only the count.

**Test.** tests/faults/test_checks.py has one for each row.
