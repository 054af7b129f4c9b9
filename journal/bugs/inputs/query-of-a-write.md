# `?dry_run=true` retracted events

Found by an independent model-run test of the clients and connectors (connectors1-2).

**Symptom.** 200, and the retraction was saved.

**Cause.** Write routes ignored a query that they don't declare.

**Fix.** Every POST route refuses one.

**Cost.** None.

**Test.** tests/api/test_request_checks.py: `test_write_with_an_unknown_query_is_refused`.
