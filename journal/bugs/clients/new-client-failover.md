# A new client failed beside a healthy endpoint

Found by an independent model-run test of the clients and connectors (clients-3).

**Symptom.** 40 of 40 first calls failed if one endpoint refused connections and the other took 40 ms.

**Cause.** It gave up after as many failures as endpoints, and one endpoint supplied them all.

**Fix.** It gives up only if every endpoint was tried and no attempt is pending.

**Cost.** None.

**Test.** tests/api/test_client_liveness.py: `test_new_client_waits_for_the_only_healthy_endpoint`.
