# SIGTERM took minutes without a broker

Report ID: clients-20.

Found by an independent model-run test of the clients and connectors (a lead of that report).

**Symptom.** 46 s without brokers, and 296 s with an unreachable dead-letter topic.

**Cause.** librdkafka's calls block the thread that handles signals.

**Fix.** The consumer runs in another thread, and the process exits 5 s after the signal.

**Cost.** Uncommitted messages are consumed again, and count once.

**Test.** tests/kafka: `test_signal_stops_a_consumer_whose_broker_is_silent`.
