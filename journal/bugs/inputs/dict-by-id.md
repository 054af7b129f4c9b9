# `Client` refused a dict by ID because of its values

Found by an independent model-run test of the clients and connectors (connectors5-6).

**Symptom.** `recommend_batch({"a": frame})` raised `InvalidInputError`, although 0.5.0 accepts it. Values that were iterators were consumed.

**Cause.** `Client` evaluated the values of every mapping in the caller's thread, although only filters use them.

**Fix.** It does so only for `filter` and `exclude_filter`.

**Cost.** None.

**Test.** tests/api/test_client_liveness.py: `test_dict_by_id_gives_its_keys_whatever_its_values`.

**Rejected.** Refusing dicts in reads, as hides and deletions do. Release 0.5.0 declares `Iterable[Id]`, and a cart by item or histories by user are
ordinary arguments whose keys are the IDs. The manual now says so.
