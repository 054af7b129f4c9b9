"""librdkafka's mock cluster, which speaks Kafka's protocol on a loopback port."""

import ctypes
from pathlib import Path

import confluent_kafka
from confluent_kafka import Consumer, Producer, TopicPartition

PARTITION_COUNT = 4  # Of every topic that the mock cluster creates.


def _load_library():
    """Only the C API can inject errors. The wheel bundles librdkafka, and its extension module links it."""
    library = ctypes.CDLL(str(next(Path(confluent_kafka.__file__).parent.glob("cimpl*.so"))))
    library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
    library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
    return library


class MockKafka:
    """The cluster retains the last 5 MiB of each partition."""

    def __enter__(self):
        self._library = library = _load_library()
        self._handle = ctypes.c_void_p(library.rd_kafka_new(0, None, None, ctypes.c_size_t(0)))
        self._cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(self._handle, 1))
        library.rd_kafka_mock_topic_create(self._cluster, b"events", PARTITION_COUNT, 1)
        self.address = library.rd_kafka_mock_cluster_bootstraps(self._cluster).decode()
        self.url, properties = f"kafka://{self.address}/events", {"bootstrap.servers": self.address}
        self.producer = Producer(properties | {"enable.idempotence": True, "message.max.bytes": 1 << 20})
        self._consumer = Consumer(properties | {"group.id": "coengage", "enable.auto.commit": False})
        return self

    def __exit__(self, *_):
        self._consumer.close()
        del self.producer
        self._library.rd_kafka_mock_cluster_destroy(self._cluster)
        self._library.rd_kafka_destroy(self._handle)

    def fail_next_request(self, api_key, error_code):
        errors = (ctypes.c_int * 1)(error_code)
        self._library.rd_kafka_mock_push_request_errors_array(self._cluster, api_key, ctypes.c_size_t(1), errors)

    def set_topic_error(self, error_code):
        self._library.rd_kafka_mock_topic_set_error(self._cluster, b"events", error_code)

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
