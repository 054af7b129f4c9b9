# weakened-8: nothing compared lists with live entries

**Found by** an independent model-run audit of the tests at 304adf9.

**Cause.** After two false reports of `single_version`, the compared lists moved to items without live traffic. A server whose item
queues differed from its peers' then passed.

**Fix.** The workload sends one request for such a list to all servers, three times a second. `groups` requires its items to stay in
their group. `replicas` requires equal sets of items in unflagged responses of one version, unless a write to that group was under way.
That needs no pause of the writers, and gave about 350 cases in each of two runs of three minutes.

**Limits.** Order and scores are not compared, because they decay with each server's clock. Comparisons end after one
`serving.pool_window`, because a later replay omits older events. benchmarks/remote_reference_check.py still excludes other users' queues.

**Test.** tests/faults/test_checks.py: `test_replicas_may_differ_only_just_after_a_write` and `test_wrong_items_are_rejected`.
