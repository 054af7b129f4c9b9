# nginx didn't repeat `POST /v1/similar-items`

Found by an independent model-run test of the clients and connectors (clients-14).

**Symptom.** 503 while a server started.

**Cause.** The location for read-only POST requests lacked the route.

**Fix.** It is listed.

**Cost.** None.

**Test.** tests/server/test_load_balancers.py: `test_rolling_restart_of_both_replicas_fails_no_request`.
