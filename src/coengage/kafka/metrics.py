"""The consumer's Prometheus metrics."""

import contextlib
import threading
from collections.abc import Iterator

import structlog
from confluent_kafka import Consumer, KafkaException, TopicPartition
from prometheus_client import CollectorRegistry, Counter, start_http_server
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from coengage.kafka.properties import Properties

QUERY_TIMEOUT_SECONDS = 5

REGISTRY = CollectorRegistry()
SAVED_EVENTS = Counter("coengage_consumer_events", "Events that the cluster acknowledged.", registry=REGISTRY)
INVALID_MESSAGES = Counter("coengage_consumer_invalid_messages", "Messages with invalid events.", registry=REGISTRY)

logger = structlog.get_logger(__name__)


class LagCollector(Collector):
    """Queries the brokers at each scrape. librdkafka's statistics would stop while the consumer retries a batch."""

    def __init__(self, properties: Properties, topic: str) -> None:
        self._consumer = Consumer(properties)  # Never subscribes, so it is not a member of the group.
        self._topic = topic
        self._lock = threading.Lock()

    def close(self) -> None:
        with self._lock:
            self._consumer.close()

    def collect(self) -> list[GaugeMetricFamily]:
        description = "Messages after the group's committed offset."
        lag = GaugeMetricFamily("coengage_consumer_lag_messages", description, labels=["topic", "partition"])
        try:
            with self._lock:
                metadata = self._consumer.list_topics(self._topic, QUERY_TIMEOUT_SECONDS).topics[self._topic]
                partitions = [TopicPartition(self._topic, index) for index in metadata.partitions]
                for committed in self._consumer.committed(partitions, QUERY_TIMEOUT_SECONDS):
                    start, end = self._consumer.get_watermark_offsets(committed, QUERY_TIMEOUT_SECONDS)
                    lag.add_metric([self._topic, str(committed.partition)], end - max(start, committed.offset))
        except KafkaException as error:
            logger.warning("can't read the consumer lag", cause=str(error))
            return []
        return [lag]


@contextlib.contextmanager
def serve_metrics(host: str, port: int, properties: Properties, topic: str) -> Iterator[None]:
    with contextlib.closing(LagCollector(properties, topic)) as collector:
        REGISTRY.register(collector)
        server, _ = start_http_server(port, host, REGISTRY)
        try:
            yield
        finally:
            server.shutdown()
