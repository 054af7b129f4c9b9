# The Kafka consumer skipped a type during the rolling restart that added it

Found by an independent model-run test of the clients and connectors (connectors2-1).

**Symptom.** With one of four servers restarted, `consume --skip-invalid-rows` committed 1 and 3 of 20 valid messages unsaved, in
two runs. With one of two it lost none, probably because its two status requests reached both servers.

**Cause.** The status listed the event types of the answering server alone.

**Fix.** Servers register their types, and the status lists those of all running servers. The consumer already retried a batch
whose listed type a server refuses. Three runs then saved all 20.

**Cost.** A consumer that reaches only servers without the type waits for their restart, and `import --skip-invalid-rows` can fail
instead of skipping. A server's registration has one more field, in the unreleased format version 2.

**Test.** tests/kafka/test_rolling_restart.py: `test_type_of_a_restarted_server_is_not_skipped`.
