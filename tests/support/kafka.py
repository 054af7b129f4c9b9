"""librdkafka's mock cluster, which speaks Kafka's protocol on a loopback port."""

from confluent_kafka import Consumer, Producer, TopicPartition

PARTITION_COUNT = 4  # Of every topic that the mock cluster creates.


class MockKafka:
    """The cluster lives as long as `producer`, and retains the last 5 MiB of each partition."""

    def __enter__(self):
        self.producer = Producer({"test.mock.num.brokers": 1, "enable.idempotence": True})
        (broker,) = self.producer.list_topics("events", 60).brokers.values()
        self.url = f"kafka://{broker.host}:{broker.port}/events"
        self._consumer = Consumer(
            {"bootstrap.servers": f"{broker.host}:{broker.port}", "group.id": "coengage", "enable.auto.commit": False}
        )
        return self

    def __exit__(self, *_):
        self._consumer.close()
        del self.producer

    def produce_messages(self, values, **options):
        for index, value in enumerate(values):
            self.producer.produce("events", value, partition=index % PARTITION_COUNT, **options)
        assert self.producer.flush(60) == 0

    def count_committed_messages(self):
        partitions = [TopicPartition("events", index) for index in range(PARTITION_COUNT)]
        return sum(max(partition.offset, 0) for partition in self._consumer.committed(partitions, 60))

    def read_messages(self, topic, message_count):
        self._consumer.assign([TopicPartition(topic, index, 0) for index in range(PARTITION_COUNT)])
        return self._consumer.consume(message_count, 60)
