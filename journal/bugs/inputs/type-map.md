# `event_type_map` depended on the input's size

Found by an independent model-run test of the clients and connectors (connectors1-10).

**Symptom.** With the key `Share`, 1,000 rows of `share` were renamed, and 1,001 were not.

**Cause.** Short lists were converted without the cluster's types, whose exact match precedes a key's match in another case.

**Fix.** A call with a map always uses the cluster's types.

**Cost.** Such a call uses a worker thread, and one status request a minute.

**Test.** tests/events/test_importer.py: `test_type_map_is_the_same_for_every_input`.
