# Did the changes since 304adf9 loosen a fault test?

Found by a model-run review of tests/faults, by a reviewer who wrote none of those changes. Six did. The repairs have had no second review.

## Less strict, and repaired

| Change | What could pass | Repair |
| --- | --- | --- |
| Every rollback had `force=true` | A fault in the default path, which reads the retractions | Only `archive` forces them, because it retracts before each |
| 8 s between sequential faults | A cluster that reports health before it can survive the next fault | Steps follow at once again, and 5 fault-free seconds per step come at the end. The archive scenario and `campaign --separate` keep the gaps, and so still check the seconds after each recovery |
| `start_server_alone` paused the controllers | A race between the start and the eviction of the dead servers | The original is back. Campaigns follow it with `start_server_without_controllers`, which the mutation uses |
| Every configuration had a `refresh_interval` of 30 s | A request that starts no build, or a long retry delay, which that interval caps | The five original configurations have the default schedule again. The checker still demands publication within 120 s |
| memory_run.py's peak went from 800,000 users at 2,048 MiB to 600,000 at any limit | [The failure at 2,048 MiB](../../decisions/memory/server-memory.md) | `--limit-mib 2048` sends 800,000 again. We did not repeat that run |
| memory_run.py ignored the kernel compiler's exit | A kill of the compiler | A separate change counts the cgroup's kills |

## As strict, or stricter

| Change | Reason |
| --- | --- |
| `remaining_endpoints` | It selects the same responses as before, because killed servers send none. It adds timeouts |
| The stall excuse of `shard_isolation` | It covers only requests without a response, which were all skipped. Every 503 still fails |
| `max_stall_seconds=3` in CI | Only those timeouts and the new checks `availability` and `degradation` use it. So CI misses their episodes under 3 s. Campaigns default to 0 |
| `_CONCURRENCY_SECONDS` | It equals the 0.3 s of docs/guarantees.md, and replaced an exemption of 60 s |
| `pool_weight` 5 in `small_memory` | It offsets the new users' weight of 1/64, and 5/64 is below the default of 0.08. It scales only pool entries, so a missing entry still fails |
| Mutations `lost_event` and `ignored_broadcast` | They follow the source, and must still fail the same check |
| Mutations `short_window`, `late_stale_flag` and `no_stale_refusal` | The defects and checks are the same. The new faults force a case, so they show that the checker detects a defect, not that each campaign reaches it |
| deployment.py and `run_scenario` | The checker gets the settings of all roles, and the nodes' exits |
| Optional checks | The CI scenarios exempt only new checks and, as before, `shard_isolation` without a lost shard. Campaigns required no case before |
| Other changes to the workload and data | They add writes, reads and timestamps. The earlier rates are unchanged |

`small_memory` has always had the short schedule, so it doesn't show that a server's request starts a build.

## Runs after the repairs

The three CI scenarios passed twice each. So did a campaign with both lone starts, with `--max-stall-seconds 3`.
The mutations `early_readiness`, `late_stale_flag`, `no_stale_refusal` and `short_window` were detected, in one run each.
One scenario needed the stall excuse: 8 responses had `pool_degraded` within 0.1 s of a version switch. We did not find the cause.
