# A revoked key kept reading on one connection

Found by an independent model-run test of the clients and connectors (clients-1).

**Symptom.** All later requests of a connection got 200 if a reload fell between one request's head and body.

**Cause.** Access was checked at the head, but the request's template, which skips the check, was learned after the body.

**Fix.** The router checks access again before it learns a template. A first version also refused the request itself,
but that one was admitted with a valid key.

**Cost.** One more key digest for each request that matches no template.

**Test.** tests/api/test_request_checks.py: `test_key_that_is_revoked_during_a_request_is_refused`.
