# `coengage-client` refused a Decimal price

Found by an independent model-run test of the input files (files-17).

**Symptom.** A batch with `Decimal("19.99")` as `value` failed.

**Cause.** That client had its own conversion, which treated a Decimal as an ID.

**Fix.** client/json_records.py builds on `format_value`, like the full client.

**Cost.** None.

**Test.** tests/events/test_exact_events.py: `test_both_clients_send_the_same_value`.
