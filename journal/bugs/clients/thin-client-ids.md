# `coengage-client` saved values as IDs that the full client refuses

Found by an independent model-run test of the clients and connectors (connectors5-5).

**Symptom.** A date, a `timedelta` or NumPy's `True` was accepted as `user_id`, and a `timedelta` as `timestamp`.

**Cause.** They became JSON strings or numbers before the server read the field.

**Fix.** A NumPy Boolean is sent as a Boolean. The others are sent in a form that the server refuses in those fields, which both clients find with one `normalize_name`.

**Cost.** One normalization of a key per date or `timedelta`.

**Test.** tests/events/test_exact_events.py: `test_both_clients_refuse_the_same_ids`.
