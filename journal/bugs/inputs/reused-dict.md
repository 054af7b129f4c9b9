# A generator that reuses one dict saved only its last row

Found by an independent model-run test of the clients and connectors (connectors1-4).

**Symptom.** `accepted=3`, but one item had an event.

**Cause.** A chunk collected references before any field was read.

**Fix.** An iterator's records are copied as they are taken, with their nested dicts and lists.

**Cost.** One shallow copy per record of an iterator. Not timed.

**Test.** tests/events/test_exact_events.py: `test_generator_may_reuse_its_containers`.
