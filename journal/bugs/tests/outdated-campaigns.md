# weakened-17: the documented campaigns and mutations predate the code

**Found by** an independent model-run audit of the tests at 304adf9.

**Mutations.** `test_mutation_applies_to_the_source` in tests/faults/test_checks.py notices a mutation that no longer matches the source.
At a5eaacb, the checker detected 23 of 24, and missed `no_stale_refusal`. Forcing a stale graph did not help. The history had the settings
of a controller's file, which lacks `serving.stale_policy`, so refusals were never checked. With all roles' settings, it is detected too.

**The campaign** of 120 faults at 08cbcf0 (113 overlapping, 248,798 operations) **failed** in two ways. No other check had a violation.

- `availability`: after `recover`, the restarted servers were ready up to 85 s after the fault, and 60 s are allowed. The machine's load was about 100 on
  32 cores, and a worker took as long to start. We did not separate the product's share from the machine's.
- `shard_isolation` had no case.

Two more campaigns of 120 faults ran at a raised priority beside other jobs, without `--max-stall-seconds`. Both met `availability`.

- At 907a393 (218,670 operations), `degradation` and `node_exits` failed: [campaign-1](../live/degraded-after-publication.md).
- At 78cccd3 (207,057 operations), no check had a violation. The campaign still failed, because `failover` had no case: 116 faults overlapped.
