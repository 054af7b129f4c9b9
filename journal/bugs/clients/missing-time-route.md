# A 404 for /v1/time disabled the order of writes

**Symptom.** Behind a proxy that lists its routes, the client silently sent writes without IDs, so a late copy could undo a later write.

**Cause.** It took the 404 for a server older than 0.5.1.

**Fix.** The call fails, and names the route.

**Cost.** The client needs servers of 0.5.1 or later.

**Test.** tests/api/test_client.py: `test_write_fails_if_a_proxy_lacks_the_time_route`.
