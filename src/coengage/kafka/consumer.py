"""The loop that saves a topic's events, and then stores their offsets for the next commit."""

import threading
import time
from collections.abc import Callable, Sequence

import structlog
from confluent_kafka import Consumer, KafkaError, KafkaException, Message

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

logger = structlog.get_logger(__name__)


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
        if error := self._consumer.list_topics(topic, CONNECT_TIMEOUT_SECONDS).topics[topic].error:
            raise KafkaException(error)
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
                self._save_messages(batch)
            except UnavailableError as unavailable_error:
                logger.warning("the cluster is unavailable; retrying the batch", cause=str(unavailable_error))
                if not isinstance(unavailable_error.__cause__, InvalidEventError):
                    batch_size = max(len(batch) // 2, 1)  # On a slow link, the whole batch would time out again.
                time.sleep(RETRY_INTERVAL_SECONDS)
            else:
                self._store_offsets(batch)
                messages, batch_size = messages[len(batch) :], min(2 * batch_size, MAX_BATCH_MESSAGES)

    def _read_messages(self) -> list[Message]:
        messages = []
        for message in self._consumer.consume(MAX_BATCH_MESSAGES, BATCH_TIMEOUT_SECONDS):
            if (error := message.error()) is None:
                messages.append(message)
            elif error.code() == KafkaError._MAX_POLL_EXCEEDED:
                logger.warning("rejoining the group", cause=error.str())
            else:  # librdkafka retries transient errors itself. Continuing after another error could skip messages.
                raise KafkaException(error)
        return messages

    def _save_messages(self, messages: list[Message]) -> None:
        values = [message.value() or b"" for message in messages]
        timestamps = [message.timestamp()[1] for message in messages]
        cached_types = self._client.get_event_types()
        events, causes = decode_messages(values, timestamps, self._options, cached_types)
        has_unknown_type = any(cause.startswith("field event_type") for cause in causes.values())
        if has_unknown_type and (event_types := self._client.get_event_types(refresh=True)) != cached_types:
            events, causes = decode_messages(values, timestamps, self._options, event_types)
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
                self._consumer.store_offsets(last_message)
            except KafkaException as error:
                # _STATE means that the partition was revoked. Its next owner consumes the messages again.
                if error.args[0].code() != KafkaError._STATE:
                    raise
