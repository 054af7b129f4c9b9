# Consuming Kafka

Kafka redelivers messages after a crash or a rebalance, and the cluster counts equal events once. So the consumer needs no
transactions, provided that it commits after the acknowledgement and that a message always gives the same events.

## The same events in every batch

Passing each batch to `send_events` was the obvious design. Reading the importer showed three dependencies on the batch or the clock:

| Input | In an import | In the consumer |
| --- | --- | --- |
| No timestamp | The client's clock, for live events | The Kafka message's timestamp |
| `03/04/2024`, `20240315`, or nanoseconds beside fractions | Other rows decide the order, the unit or the precision. | Rows are converted in groups of one unambiguous spelling, or of one value. |
| A named column that some rows lack | One row with the column suffices. | Every message needs it. |

A property test compares each batch with an import of each message alone. The decoder of `POST /v1/events` was not used, because it
takes no column options and refuses a whole body for one row. Both paths end in the same validation.

## Commits and lag

librdkafka commits in the background, but only offsets that we store after the acknowledgement. With its automatic offset store
turned back on, the crash test fails. A synchronous commit per batch was not built: it would need its own retries around rebalances.

librdkafka's statistics include the lag, but their callback runs only while the consumer polls. The metric would freeze during an
outage of the cluster, so each scrape queries the brokers instead.

## Speed

The first version met the target of 200,000 events per CPU-second ([figures](../../../docs/kafka.md#speed-and-limits)), and was not tuned.
It misses the target when every batch has a malformed message, because such a batch is decoded again one message at a time.
