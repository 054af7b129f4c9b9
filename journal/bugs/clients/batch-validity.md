# A message's validity depended on its batch

Found by an independent model-run test of the clients and connectors (clients-11).

**Symptom.** Valid messages with unusual timestamps were skipped and committed.

**Cause.** A cast and the check for durations applied to a whole group.

**Fix.** A message that is refused for its timestamp is converted again by itself.

**Cost.** One more conversion for each such message.

**Test.** tests/events/test_messages.py: `test_valid_message_is_not_refused_for_its_batch`.

**Rejected.** Doing so for every invalid message: a topic with mostly skipped types would be converted one by one.
