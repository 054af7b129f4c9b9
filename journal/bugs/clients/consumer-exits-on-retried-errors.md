# The consumer exited on errors that librdkafka retries

| Symptom | Cause | Fix |
| --- | --- | --- |
| Exit code 1 after one failed JoinGroup or Fetch, or a briefly unknown topic | librdkafka also reports errors that it retries | A broker's errors are logged, except those that need an operator. librdkafka's own errors are logged only if they concern the connection, because it may skip a message after others. |
| A lag of 1 after a committed transaction | Its marker takes an offset, but is no message | The offset of a partition's end is stored, after the messages before it |
| An invalid message of 1,020,000 bytes blocked the consumer | The producer's default limit is below the broker's | The broker's limit decides, and compression leaves room for the headers |

**Cost.** A misspelled topic is logged for 30 s before the command exits. A dead letter that the broker refuses still stops the command, because dropping its value would lose it.

**Test.** tests/kafka/test_consume.py, on librdkafka's mock cluster.
