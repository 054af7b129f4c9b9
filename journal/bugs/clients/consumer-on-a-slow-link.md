# A backlog stopped the Kafka consumer on a slow link

Found by an independent model-run test of the clients and connectors (connectors4-2).

**Symptom.** With librdkafka's mock cluster and a link of 2.4 Mbit/s to two servers, 8,921 of 20,000 waiting messages were committed after
90 s and 25 MB, although all of them take 2 MB. The consumer retried the other 11,079 as one batch.

**Cause.** A batch and its hedges share the link and a timeout of 10 s, and each retry sent the whole batch.

**Fix.** The batch size halves after a failure, and doubles after a success. The same case then ended after 63 s.

**Cost.** Up to 15 small batches after an outage. On a slow link, hedges and timeouts still use most of the bandwidth.

**Test.** tests/kafka/test_consume.py: `test_batch_that_times_out_is_saved_in_parts`.

**Wrong guess.** The first proxy had large receive buffers, and charged the link for aborted requests. The figures are from a corrected one.
