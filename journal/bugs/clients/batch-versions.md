# Versions fell within one `recommend_batch`

Found by an independent model-run test of the clients and connectors (clients-13).

**Symptom.** Sequences such as 2, 3, 2, 2, 3.

**Cause.** Four requests overlap.

**Fix.** A part that is older than an earlier part is requested again.

**Cost.** Repeated requests, only in a call that overlaps a switch.

**Test.** tests/api/test_client_liveness.py: `test_versions_never_fall_within_a_call`.
