# removal1-5: one misspelled attribute degraded other clients' responses

**Found by** an independent model-run test of the fixes of deletions and responses (removal1-5). The fix of [lead-g](../ranking/misspelled-attribute.md) caused it.

**Symptom.** While one client sent `In-Stock` to a lagging server, 243 of 601 responses to other clients had a hidden item and the flag, although
another server was current.

**Cause.** The current server refused the whole forwarded batch, so the lagging one answered it itself.

**Fix.** After a failed attempt, the lagging server refuses the misspelled requests, and forwards the others again.

**Cost.** A second round for such a batch. If the attribute's first upsert is newer than the lagging server's state, it still answers with the flag.

**Test.** tests/server/test_forwarded_misspellings.py.
