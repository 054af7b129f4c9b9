"""`coengage consume`."""

import contextlib
import functools
import importlib.util
import re
import threading
from pathlib import Path

import click

from coengage.cli.options import LocalPath, pass_client
from coengage.cli.read_options import pass_read_options
from coengage.client.blocking_client import Client
from coengage.core.errors import CoengageError
from coengage.core.logging import configure_logging
from coengage.events.read_options import ReadOptions
from coengage.events.tables import list_sources

SOURCE_PATTERN = re.compile(r"kafka://(?P<brokers>[^/@\s]+)/(?P<topic>[\w.-]+)", re.ASCII)
FILE_TYPE = LocalPath(dir_okay=False)


@click.command()
@click.argument("source", metavar="kafka://BROKER/TOPIC")
@click.option("--group", default="coengage", show_default=True, help="The consumer group.")
@click.option("--kafka-config", type=FILE_TYPE, help="librdkafka properties as NAME=VALUE lines, such as TLS and SASL.")
@click.option("--dead-letter-topic", metavar="TOPIC", help="Copy invalid messages to this topic.")
@click.option("--dead-letter-file", type=FILE_TYPE, help="Append invalid messages to this JSON Lines file.")
@click.option("--backfill", is_flag=True, help="Save the events as history, which doesn't make their users active.")
@click.option("--metrics-port", type=click.IntRange(1, 65535), help="Serve Prometheus metrics on this port.")
@click.option("--metrics-host", default="127.0.0.1", show_default=True, help="The bind address of --metrics-port.")
@pass_read_options
@pass_client
def command(
    source: str,
    group: str,
    kafka_config: Path | None,
    dead_letter_topic: str | None,
    dead_letter_file: Path | None,
    backfill: bool,
    metrics_port: int | None,
    metrics_host: str,
    read_options: ReadOptions,
    client: Client,
) -> None:
    """Save the JSON events of a Kafka topic, until SIGTERM or SIGINT.

    BROKER is HOST:PORT, or several separated by commas. An offset is committed only after the cluster has acknowledged
    its events, and a message that is consumed again counts once. An invalid message stops the command, unless you set
    --dead-letter-topic, --dead-letter-file or --skip-invalid-rows.
    """
    if not (match := SOURCE_PATTERN.fullmatch(source)):
        raise click.UsageError("expected kafka://HOST:PORT/TOPIC, with any credentials in --kafka-config")
    brokers, topic = match.groups()
    if not group:
        raise click.UsageError("--group must not be empty")
    if sum(map(bool, [dead_letter_topic, dead_letter_file, read_options.skip_invalid_rows])) > 1:
        raise click.UsageError("set only one of --dead-letter-topic, --dead-letter-file and --skip-invalid-rows")
    if dead_letter_topic == topic:
        raise click.UsageError("--dead-letter-topic must differ from the consumed topic")
    list_sources([], read_options)  # Refuses the options that apply only to files.
    if not importlib.util.find_spec("confluent_kafka"):
        raise CoengageError("`consume` needs the kafka extra: run `pip install '.[kafka]'` in coengage's source tree")

    from confluent_kafka import Consumer, KafkaException, Producer

    from coengage.kafka import dead_letters, properties
    from coengage.kafka.consumer import TopicConsumer
    from coengage.kafka.metrics import serve_metrics
    from coengage.kafka.shutdown import run_until_signal

    configure_logging("consumer")
    shared_properties = properties.read_properties(kafka_config) if kafka_config else {}
    shared_properties["bootstrap.servers"] = brokers
    consumer_properties = properties.CONSUMER_DEFAULTS | shared_properties | properties.CONSUMER_REQUIREMENTS
    consumer_properties["group.id"] = group

    def consume_topic(stop_event: threading.Event) -> None:
        write_dead_letters = None if read_options.skip_invalid_rows else dead_letters.refuse_dead_letters
        if dead_letter_topic:
            producer = Producer(properties.PRODUCER_DEFAULTS | shared_properties | properties.PRODUCER_REQUIREMENTS)
            write_dead_letters = functools.partial(dead_letters.produce_dead_letters, producer, dead_letter_topic)
        elif dead_letter_file:
            write_dead_letters = functools.partial(dead_letters.append_dead_letters, dead_letter_file)
            write_dead_letters([])  # Fails at the start if the file is not writable.
        with contextlib.closing(Consumer(consumer_properties)) as consumer, contextlib.ExitStack() as stack:
            if metrics_port:
                stack.enter_context(serve_metrics(metrics_host, metrics_port, consumer_properties, topic))
            TopicConsumer(consumer, client, read_options, write_dead_letters, backfill).consume_topic(topic, stop_event)

    try:
        run_until_signal(consume_topic)
    except KafkaException as error:
        raise CoengageError(f"{source}: {error.args[0].str()}") from error
