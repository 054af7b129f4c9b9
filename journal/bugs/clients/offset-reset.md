# `auto.offset.reset=latest` lost messages

Found by an independent model-run test of the clients and connectors (clients-19).

**Symptom.** 100 of 100 messages were skipped after a restart before the first commit.

**Cause.** The property was only a default.

**Fix.** Values that skip messages are refused, as are the older and `topic.` spellings of the reserved properties.

**Cost.** To start later, set the group's offsets with Kafka's tools.

**Test.** tests/kafka: `test_property_that_can_lose_messages_is_refused`.
