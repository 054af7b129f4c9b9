"""The loop that saves a topic's events, and then stores their offsets for the next commit."""

import threading
import time
from collections.abc import Callable, Sequence

import structlog
from confluent_kafka import Consumer, KafkaError, KafkaException, Message, TopicPartition

from coengage.client.blocking_client import Client
from coengage.core.errors import InvalidEventError, UnavailableError
from coengage.events.messages import decode_messages
from coengage.events.read_options import ReadOptions
from coengage.kafka.dead_letters import DeadLetter
from coengage.kafka.metrics import INVALID_MESSAGES, SAVED_EVENTS

MAX_BATCH_MESSAGES = 20_000
BATCH_TIMEOUT_SECONDS = 0.1
CONNECT_TIMEOUT_SECONDS = 30
RETRY_INTERVAL_SECONDS = 1
# librdkafka retries a request after a broker's error, but these repeat until an operator acts.
_PERMANENT_BROKER_ERRORS = {
    KafkaError.CLUSTER_AUTHORIZATION_FAILED,
    KafkaError.GROUP_AUTHORIZATION_FAILED,
    KafkaError.TOPIC_AUTHORIZATION_FAILED,
    KafkaError.INCONSISTENT_GROUP_PROTOCOL,
    KafkaError.INVALID_GROUP_ID,
    KafkaError.INVALID_SESSION_TIMEOUT,
    KafkaError.MSG_SIZE_TOO_LARGE,
    KafkaError.OFFSET_OUT_OF_RANGE,
    KafkaError.TOPIC_EXCEPTION,
    KafkaError.UNSUPPORTED_COMPRESSION_TYPE,
    KafkaError.UNSUPPORTED_VERSION,
}
# After another error of its own, such as one of decompression, librdkafka may skip messages.
_TRANSIENT_LOCAL_ERRORS = {
    KafkaError._ALL_BROKERS_DOWN,
    KafkaError._MAX_POLL_EXCEEDED,
    KafkaError._RESOLVE,
    KafkaError._TIMED_OUT,
    KafkaError._TIMED_OUT_QUEUE,
    KafkaError._TRANSPORT,
    KafkaError._UNKNOWN_PARTITION,
    KafkaError._UNKNOWN_TOPIC,
    KafkaError._WAIT_COORD,
}

logger = structlog.get_logger(__name__)


def check_error(error: KafkaError) -> None:
    """Raise unless librdkafka recovers from `error` without skipping a message. Local errors have codes below -1."""
    code = error.code()
    is_transient = (
        code in _TRANSIENT_LOCAL_ERRORS if code < KafkaError.UNKNOWN else code not in _PERMANENT_BROKER_ERRORS
    )
    if error.fatal() or not is_transient:
        raise KafkaException(error)
    logger.warning("retrying after an error of Kafka", error=error.name(), cause=error.str())


class TopicConsumer:
    """`consumer` must have CONSUMER_REQUIREMENTS. If `write_dead_letters` is None, invalid messages are skipped."""

    def __init__(
        self,
        consumer: Consumer,
        client: Client,
        options: ReadOptions,
        write_dead_letters: Callable[[Sequence[DeadLetter]], None] | None,
        backfill: bool,
    ) -> None:
        self._consumer = consumer
        self._client = client
        self._options = options
        self._write_dead_letters = write_dead_letters
        self._backfill = backfill

    def consume_topic(self, topic: str, stop_event: threading.Event) -> None:
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while error := self._consumer.list_topics(topic, CONNECT_TIMEOUT_SECONDS).topics[topic].error:
            if time.monotonic() >= deadline:
                raise KafkaException(error)
            check_error(error)
            if stop_event.wait(RETRY_INTERVAL_SECONDS):
                return
        self._consumer.subscribe(
            [topic],
            on_assign=lambda _, assigned: logger.info("assigned", partitions=[entry.partition for entry in assigned]),
        )
        messages: list[Message] = []
        batch_size = MAX_BATCH_MESSAGES
        while not stop_event.is_set():
            if not (messages := messages or self._read_messages()):
                continue
            batch = messages[:batch_size]
            try:
                self._save_messages([message for message in batch if not message.error()])
            except UnavailableError as unavailable_error:
                logger.warning("the cluster is unavailable; retrying the batch", cause=str(unavailable_error))
                if not isinstance(unavailable_error.__cause__, InvalidEventError):
                    batch_size = max(len(batch) // 2, 1)  # On a slow link, the whole batch would time out again.
                time.sleep(RETRY_INTERVAL_SECONDS)
            else:
                self._store_offsets(batch)
                messages, batch_size = messages[len(batch) :], min(2 * batch_size, MAX_BATCH_MESSAGES)

    def _read_messages(self) -> list[Message]:
        """Return messages, and the events that report the end of a partition."""
        messages = []
        for message in self._consumer.consume(MAX_BATCH_MESSAGES, BATCH_TIMEOUT_SECONDS):
            if (error := message.error()) is None or error.code() == KafkaError._PARTITION_EOF:
                messages.append(message)
            else:
                check_error(error)
        return messages

    def _save_messages(self, messages: list[Message]) -> None:
        if not messages:
            return
        values = [message.value() or b"" for message in messages]
        timestamps = [message.timestamp()[1] for message in messages]
        cached_types = self._client.get_event_types()
        events, causes = decode_messages(values, timestamps, self._options, cached_types)
        has_unknown_type = any(cause.startswith("field event_type") for cause in causes.values())
        if has_unknown_type and (event_types := self._client.get_event_types(refresh=True)) != cached_types:
            events, causes = decode_messages(values, timestamps, self._options, event_types)
        causes |= {
            index: "the message is a tombstone, without a value" for index in causes if messages[index].value() is None
        }
        if events:
            try:
                SAVED_EVENTS.inc(self._client.send_events(events, backfill=self._backfill).accepted)
            except InvalidEventError as error:
                if error.field != "event_type":
                    raise
                # Another server may accept the type. If none does, it leaves the cache within EVENT_TYPE_CACHE_SECONDS.
                raise UnavailableError(f"a server lacks an event type that the status listed: {error}") from error
        if letters := [DeadLetter(messages[index], cause) for index, cause in sorted(causes.items())]:
            if self._write_dead_letters:
                self._write_dead_letters(letters)
            INVALID_MESSAGES.inc(len(letters))
            logger.warning("invalid messages", message_count=len(letters), first=letters[0].get_metadata())

    def _store_offsets(self, messages: list[Message]) -> None:
        for last_message in {message.partition(): message for message in messages}.values():
            try:
                if last_message.error():  # The partition's end, which is after any markers of transactions.
                    end = last_message.topic(), last_message.partition(), last_message.offset()
                    self._consumer.store_offsets(offsets=[TopicPartition(*end)])  # type: ignore[arg-type]
                else:
                    self._consumer.store_offsets(last_message)
            except KafkaException as error:
                # _STATE means that the partition was revoked. Its next owner consumes the messages again.
                if error.args[0].code() != KafkaError._STATE:
                    raise
