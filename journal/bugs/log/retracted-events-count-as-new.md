# Retracted events justified a graph without the archive

Found by an independent model-run test of the key and archive fixes (keys4-2).

**Symptom.** With the archive unmounted, a retraction of a published batch and of the only later one emptied all responses.

**Cause.** A new segment counted as new events, even if all of its rows were retracted.

**Fix.** It counts only if the aggregates hold an event after its merge.

**Cost.** As in keys4-1.

**Test.** tests/controller/test_unreadable_history.py.
