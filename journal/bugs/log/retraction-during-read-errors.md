# A retraction published an empty graph if workers couldn't use the archive

Found by an independent model-run test of the key and archive fixes (keys4-1).

**Symptom.** The workers' reads failed with another error than a missing or damaged file, or they lacked `log.archive`. Without new
events, a retraction emptied all responses.

**Cause.** The fix of tools3-2 counted unreadable rows only if the read of the intact blocks succeeded.

**Fix.** If that read fails, all rows of its round count as unreadable.

**Cost.** The graph keeps the retracted events until the outage ends or a new event arrives.

**Test.** tests/controller/test_unreadable_history.py.
