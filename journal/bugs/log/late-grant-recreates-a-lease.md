# A late request recreated an expired lease

Found by an independent model-run test of the storage members (writes4-1).

**Symptom.** A proxy delayed a worker's first request for a lease, and delivered it after a pause of that worker had outlasted the lease.
The worker ran again, but the status still said `no worker` and `worker is down` 45 s later.

**Cause.** Since nodes [choose their lease IDs](../storage/dispute-outlasts-an-exclusion.md), all attempts of a grant had one ID. The late one
recreated the lease without its key. Renewals succeeded, so the node never registered again.

**Fix.** Each attempt has its own random ID, and the node uses that of the response.

**Cost.** A hedged grant can leave an unused lease until it expires, as in 0.5.0.

**Test.** `test_late_attempt_of_a_grant_does_not_recreate_an_ended_lease` in tests/cluster/test_membership.py.
