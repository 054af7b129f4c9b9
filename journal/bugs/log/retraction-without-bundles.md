# A retraction published an empty graph if only the bundles were unreadable

Found by an independent model-run test of the operator's tools (tools3-2).

**Symptom.** The archive had `owner.json`, but no bundles. Without new events, a retraction emptied all responses.

**Cause.** The fix of core3-1 covered only the controller's probe of the archive.

**Fix.** Without new events, a build fails if the unreadable rows outnumber both the rows that it read and the events of its aggregates.

**Cost.** The graph keeps the retracted events until the rows are readable or given up, or a new event arrives.

**Test.** tests/controller/test_unreadable_history.py.
