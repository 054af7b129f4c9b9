# A removed event type ended the consumer

Found by an independent model-run test of the write path and the clients (writes1-4), on librdkafka's mock cluster.

**Symptom.** After a restart without the type `like`, one such message ended `consume --skip-invalid-rows` with exit code 1.

**Cause.** The message was valid by the cached types, and the consumer didn't handle the server's refusal.

**Fix.** It retries the batch until a server accepts it, or the cache expires and the message becomes invalid. An immediate refresh
would skip messages of a type that a rolling restart is adding.

**Cost.** The consumer waits up to 60 s after the removal of a type that its messages still use.

**Test.** tests/kafka/test_consume.py: `test_batch_is_retried_if_a_server_refuses_a_cached_event_type`.
