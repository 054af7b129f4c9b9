# A server's build request undid a rollback

Found by an independent model-run test of responses (answers-10).

**Symptom.** The graph with a flood of bad events was served again 9 s after the rollback.

**Cause.** The restored version's live state held the flood, so the server requested a build, with [the operator's
key](server-request-skips-gate.md).

**Fix.** The controller ignores servers' requests while the current graph is older than the previous one.

**Cost.** A rolled-back version could stay degraded until the next scheduled or requested build. So [servers now decide](../memory/full-state-after-rollback.md).

**Test.** tests/controller/test_build_triggers.py: `test_servers_request_is_no_operators_and_keeps_a_rollback`.
