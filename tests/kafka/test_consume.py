"""`coengage consume` processes between librdkafka's mock cluster and a real coengage cluster."""

import base64
import json
import socket
import subprocess
import sys
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import httpx
import pytest
from click.testing import CliRunner
from confluent_kafka import KafkaError, KafkaException, Producer
from prometheus_client.parser import text_string_to_metric_families

from coengage.cli.consume import command
from coengage.core.errors import InvalidEventError, InvalidInputError, UnavailableError
from coengage.events.read_options import ReadOptions
from coengage.kafka.consumer import TopicConsumer, check_error
from coengage.kafka.properties import read_properties
from tests.support.cluster import COMMAND, LocalCluster
from tests.support.kafka import MockKafka
from tests.support.waiting import wait_until

FETCH, JOIN_GROUP = 1, 11  # API keys.
MESSAGE_TIME = 1_700_000_000_000
# The mock cluster's rebalance takes as long as the session timeout.
GROUP_PROPERTIES = "# A comment\n\nsession.timeout.ms = 5000\nheartbeat.interval.ms=500\n"
INVALID_VALUES = [b"not JSON", b"\xff", b'{"user_id": 1, "item_id": 2, "event_type": "view"}']


class ProxyHandler(BaseHTTPRequestHandler):
    """Forwards requests. While the server `drops_acknowledgements`, events are saved but the response is 503."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {"Content-Type": self.headers.get("Content-Type", "")}
        response = self.server.upstream.request(self.command, self.path, content=body, headers=headers)
        is_dropped = self.command == "POST" and self.server.drops_acknowledgements
        self.server.dropped_count += is_dropped and response.is_success
        self.send_response_only(503 if is_dropped else response.status_code)
        self.send_header("Content-Length", len(response.content))
        self.end_headers()
        self.wfile.write(response.content)

    def do_POST(self):
        self.do_GET()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        yield cluster


@pytest.fixture
def proxy(cluster):
    with (
        ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as server.upstream,
    ):
        server.drops_acknowledgements, server.dropped_count = False, 0
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def kafka():
    with MockKafka() as kafka:
        yield kafka


@pytest.fixture
def user_id():
    return uuid.uuid4().hex


@pytest.fixture
def start_consumer(kafka, proxy, tmp_path):
    processes = []

    def start_process(*options, properties=""):
        config_path, log_path = tmp_path / f"{len(processes)}.properties", tmp_path / f"{len(processes)}.log"
        config_path.write_text(GROUP_PROPERTIES + properties)
        arguments = [kafka.url, "--url", f"http://127.0.0.1:{proxy.server_port}", "--kafka-config", config_path]
        with log_path.open("w") as log_file:
            process = subprocess.Popen([*COMMAND, "consume", *arguments, *map(str, options)], stderr=log_file)
        process.read_log = log_path.read_text
        processes.append(process)
        return process

    yield start_process
    for process in processes:
        process.kill()
        process.wait()
        print(process.read_log())


def encode_messages(user_id, item_ids):
    return [json.dumps({"user_id": user_id, "item_id": item_id}) for item_id in item_ids]


def assert_saved_once(cluster, user_id, item_ids, backfill=False):
    events = cluster.run_command("export-user", user_id)["events"]
    assert sorted(int(event["item_id"]) for event in events) == list(item_ids)
    assert {(event["timestamp"], event["backfill"]) for event in events} == {(MESSAGE_TIME, backfill)}


def read_metric(port, name):
    families = text_string_to_metric_families(httpx.get(f"http://127.0.0.1:{port}", timeout=60, trust_env=False).text)
    values = [sample.value for family in families for sample in family.samples if sample.name == name]
    return sum(values) if values else None


def test_crash_before_acknowledgement_loses_and_doubles_nothing(cluster, kafka, proxy, start_consumer, user_id):
    kafka.produce_messages(encode_messages(user_id, range(100)), timestamp=MESSAGE_TIME)
    consumer = start_consumer(properties="auto.commit.interval.ms=10")
    wait_until(lambda: kafka.count_committed_messages() == 100, "the first commit")
    proxy.drops_acknowledgements = True
    kafka.produce_messages(encode_messages(user_id, range(100, 200)), timestamp=MESSAGE_TIME)
    wait_until(lambda: proxy.dropped_count >= 3, "retries")
    kafka.produce_messages(encode_messages(user_id, range(200, 300)), timestamp=MESSAGE_TIME)
    consumer.kill()
    consumer.wait()
    assert kafka.count_committed_messages() == 100
    proxy.drops_acknowledgements = False
    start_consumer()
    wait_until(lambda: kafka.count_committed_messages() == 300, "the last commit")
    assert_saved_once(cluster, user_id, range(300))


def test_consumer_reports_lag_and_rejoins_after_outage(cluster, kafka, proxy, start_consumer, user_id, first_port):
    proxy.drops_acknowledgements = True
    kafka.produce_messages(encode_messages(user_id, range(100)), timestamp=MESSAGE_TIME)
    consumer = start_consumer("--metrics-port", first_port, properties="max.poll.interval.ms=5000")
    wait_until(lambda: "retrying the batch" in consumer.read_log(), "the client's timeout")
    kafka.produce_messages(encode_messages(user_id, range(100, 150)), timestamp=MESSAGE_TIME)
    wait_until(lambda: read_metric(first_port, "coengage_consumer_lag_messages") == 150, "a lag of all messages")
    proxy.drops_acknowledgements = False
    wait_until(lambda: read_metric(first_port, "coengage_consumer_lag_messages") == 0, "a lag of 0")
    assert "_MAX_POLL_EXCEEDED" in consumer.read_log()
    assert_saved_once(cluster, user_id, range(150))


def test_group_shares_partitions_and_rebalances(cluster, kafka, start_consumer, user_id, first_port):
    item_ids = []

    def produce_and_count_saved_events(port):
        new_item_ids = range(len(item_ids), len(item_ids) + 8)
        kafka.produce_messages(encode_messages(user_id, new_item_ids), timestamp=MESSAGE_TIME)
        item_ids.extend(new_item_ids)
        return read_metric(port, "coengage_consumer_events_total")

    def add_member(port):
        consumer = start_consumer("--metrics-port", port)
        wait_until(lambda: '"assigned"' in consumer.read_log(), "an assignment")
        wait_until(lambda: produce_and_count_saved_events(port), "saved events")
        return consumer

    first_consumer = add_member(first_port)
    add_member(first_port + 1)
    saved_count = produce_and_count_saved_events(first_port)
    wait_until(lambda: produce_and_count_saved_events(first_port) > saved_count, "the first member's share")
    first_consumer.terminate()
    assert first_consumer.wait(60) == 0
    produce_and_count_saved_events(first_port + 1)
    wait_until(lambda: kafka.count_committed_messages() == len(item_ids), "the last commit")
    assert_saved_once(cluster, user_id, item_ids)


def test_invalid_messages_go_to_file(cluster, kafka, start_consumer, user_id, tmp_path):
    path = tmp_path / "invalid.jsonl"
    path.write_text('{"incomplete')
    kafka.produce_messages([*INVALID_VALUES, None, *encode_messages(user_id, range(4))], timestamp=MESSAGE_TIME)
    start_consumer("--dead-letter-file", path)
    wait_until(lambda: kafka.count_committed_messages() == 8, "the commit")
    records = sorted(map(json.loads, path.read_text().splitlines()[1:]), key=lambda record: record["partition"])
    assert [record.get("value") for record in records] == ["not JSON", None, INVALID_VALUES[2].decode(), ""]
    assert base64.b64decode(records[1]["value_base64"]) == b"\xff"
    assert "unknown types ['view']" in records[2]["cause"] and "tombstone" in records[3]["cause"]
    assert_saved_once(cluster, user_id, range(4))


def test_invalid_messages_go_to_topic(kafka, start_consumer):
    kafka.produce_messages(INVALID_VALUES, key=b"key", timestamp=MESSAGE_TIME)
    start_consumer("--dead-letter-topic", "invalid")
    wait_until(lambda: kafka.count_committed_messages() == 3, "the commit")
    messages = {message.value(): message for message in kafka.read_messages("invalid", 3)}
    assert {value: message.key() for value, message in messages.items()} == dict.fromkeys(INVALID_VALUES, b"key")
    headers = dict(messages[INVALID_VALUES[2]].headers())
    assert (int(headers["coengage.partition"]), int(headers["coengage.timestamp"])) == (2, MESSAGE_TIME)
    assert b"unknown types" in headers["coengage.cause"]


@pytest.mark.parametrize(
    ("api_key", "error_code"), [(JOIN_GROUP, KafkaError.REBALANCE_IN_PROGRESS), (FETCH, KafkaError.REQUEST_TIMED_OUT)]
)
def test_consumer_outlives_an_error_that_librdkafka_retries(kafka, start_consumer, user_id, api_key, error_code):
    kafka.produce_messages(encode_messages(user_id, range(4)))
    kafka.fail_next_request(api_key, error_code)
    consumer = start_consumer()
    wait_until(lambda: consumer.poll() is not None or kafka.count_committed_messages() == 4, "the commit")
    assert consumer.poll() is None and KafkaError(error_code).name() in consumer.read_log()


def test_consumer_outlives_a_topic_that_is_briefly_unknown(kafka, start_consumer, user_id):
    def recover_from_error(error_code, message_count):
        wait_until(lambda: KafkaError(error_code).name() in consumer.read_log() or consumer.poll(), "the error")
        assert consumer.poll() is None
        kafka.set_topic_error(0)
        kafka.produce_messages(encode_messages(user_id, range(4)))
        wait_until(lambda: kafka.count_committed_messages() == message_count, "the commit")

    kafka.set_topic_error(KafkaError.LEADER_NOT_AVAILABLE)
    consumer = start_consumer(properties="topic.metadata.refresh.interval.ms=200")
    recover_from_error(KafkaError.LEADER_NOT_AVAILABLE, 4)
    kafka.set_topic_error(KafkaError.UNKNOWN_TOPIC_OR_PART)
    recover_from_error(KafkaError.UNKNOWN_TOPIC_OR_PART, 8)


@pytest.mark.parametrize("error_code", [KafkaError.TOPIC_AUTHORIZATION_FAILED, KafkaError._BAD_COMPRESSION])
def test_permanent_error_stops_consumer(error_code):
    with pytest.raises(KafkaException):
        check_error(KafkaError(error_code))


def test_committed_transaction_leaves_no_lag(kafka, start_consumer, user_id, first_port):
    producer = Producer({"bootstrap.servers": kafka.address, "transactional.id": "writer"})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce("events", encode_messages(user_id, [1])[0])
    producer.commit_transaction(60)
    start_consumer("--metrics-port", first_port)
    wait_until(lambda: kafka.count_committed_messages() == 2, "the commit of the message and of its marker")
    assert read_metric(first_port, "coengage_consumer_lag_messages") == 0


def test_dead_letter_may_be_as_large_as_the_broker_allows(kafka, start_consumer):
    kafka.produce_messages([value := b"x" * 1_020_000])
    consumer = start_consumer("--dead-letter-topic", "invalid")
    wait_until(lambda: consumer.poll() is not None or kafka.count_committed_messages() == 1, "the commit")
    assert consumer.poll() is None and kafka.read_messages("invalid", 1)[0].value() == value


def test_import_options_and_backfill(cluster, kafka, start_consumer, user_id):
    kafka.produce_messages([*INVALID_VALUES, json.dumps({"user_id": user_id, "sku": 5})], timestamp=MESSAGE_TIME)
    start_consumer("--item-column", "sku", "--skip-invalid-rows", "--backfill")
    wait_until(lambda: kafka.count_committed_messages() == 4, "the commit")
    assert_saved_once(cluster, user_id, [5], backfill=True)


@pytest.mark.parametrize(
    ("options", "properties", "expected_error"),
    [
        ([], "", "events, partition 0, offset 0: expected a JSON object"),
        (["--dead-letter-topic", "invalid"], "message.max.bytes=1000", "can't write to the dead-letter topic"),
        ([], "enable.auto.offset.store=true", "remove enable.auto.offset.store"),
        ([], "sasl.password secret", "line 5: expected NAME=VALUE"),
        ([], "sasl.pasword=secret", '"sasl.pasword"'),
        ([], "security.protocol=SSL\nssl.ca.pem=invalid", "ssl.ca.pem"),
        ([], "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=SCRAM-SHA-512\nsasl.password=secret", "sasl.username"),
    ],
)
def test_error_stops_consumer_without_commit(kafka, start_consumer, options, properties, expected_error):
    kafka.produce_messages([b"x" * 2000])
    consumer = start_consumer(*options, properties=properties)
    assert consumer.wait(60) == 1
    log = consumer.read_log()
    assert expected_error in log and "Traceback" not in log and "secret" not in log
    assert kafka.count_committed_messages() == 0


def test_invalid_arguments_and_missing_extra_are_explained(kafka, cluster, monkeypatch):
    monkeypatch.setitem(sys.modules, "confluent_kafka", None)
    for arguments, expected_error in [
        ([kafka.url], "pip install '.[kafka]'"),
        ([kafka.url.replace("//", "//ana:secret@")], "credentials in --kafka-config"),
        ([kafka.url, "--dead-letter-topic", "events"], "must differ"),
        ([kafka.url, "--dead-letter-topic", "invalid", "--skip-invalid-rows"], "set only one"),
        ([kafka.url, "--separator", ";"], "does not apply"),
    ]:
        result = CliRunner().invoke(command, [*arguments, "--url", cluster.url], standalone_mode=False)
        assert expected_error in str(result.exception)


@pytest.mark.parametrize(
    "line", ["auto.offset.reset=latest", "topic.auto.offset.reset=end", "auto.commit.enable=false"]
)
def test_property_that_can_lose_messages_is_refused(tmp_path, line):
    (path := tmp_path / "kafka.properties").write_text(line)
    with pytest.raises(InvalidInputError, match="line 1"):
        read_properties(path)


def test_message_of_a_new_event_type_is_saved():
    client, message = mock.Mock(), mock.Mock()
    client.get_event_types = lambda refresh=False: ["click", "view"] if refresh else ["click"]
    client.send_events.return_value.accepted = 1
    message.value.return_value, message.timestamp.return_value = INVALID_VALUES[2], (0, MESSAGE_TIME)
    TopicConsumer(None, client, ReadOptions(), None, backfill=False)._save_messages([message])
    assert client.send_events.call_args.args[0]["event_type"].to_pylist() == ["view"]


def test_signal_stops_a_consumer_whose_broker_is_silent(kafka, start_consumer):
    with socket.create_server(("127.0.0.1", 0)) as broker:
        kafka.url = f"kafka://127.0.0.1:{broker.getsockname()[1]}/events"
        consumer = start_consumer()
        with broker.accept()[0]:
            consumer.terminate()
            assert consumer.wait(60) == 0


def test_batch_is_retried_if_a_server_refuses_a_cached_event_type(monkeypatch):
    monkeypatch.setattr("coengage.kafka.consumer.RETRY_INTERVAL_SECONDS", 0)
    client, message, consumer, stop_event, letters = mock.Mock(), mock.Mock(), mock.Mock(), threading.Event(), []
    client.get_event_types = lambda refresh=False: ["click"] if client.send_events.called else ["click", "view"]
    client.send_events.side_effect = InvalidEventError(0, "event_type", "unknown types ['view']")
    message.value.return_value, message.timestamp.return_value = INVALID_VALUES[2], (0, MESSAGE_TIME)
    message.error.return_value, consumer.consume.return_value = None, [message]
    consumer.list_topics.return_value.topics = {"events": mock.Mock(error=None)}
    consumer.store_offsets = lambda _: stop_event.set()
    TopicConsumer(consumer, client, ReadOptions(), letters.extend, backfill=False).consume_topic("events", stop_event)
    assert len(letters) == 1


def test_batch_that_times_out_is_saved_in_parts(monkeypatch):
    def send_events(events, backfill):
        attempt_sizes.append(len(events))
        assert len(attempt_sizes) < 100
        if len(events) > 3:
            raise UnavailableError("no response within the timeout")
        saved_ids.extend(events["item_id"].to_pylist())
        return mock.Mock(accepted=len(events))

    def store_offsets(message):
        assert len(saved_ids) == messages.index(message) + 1
        if message is messages[-1]:
            stop_event.set()

    monkeypatch.setattr("coengage.kafka.consumer.RETRY_INTERVAL_SECONDS", 0)
    consumer, stop_event, attempt_sizes, saved_ids = mock.Mock(store_offsets=store_offsets), threading.Event(), [], []
    messages = [mock.Mock(error=lambda: None, partition=lambda: 0, timestamp=lambda: (0, 1)) for _ in range(20)]
    for index, message in enumerate(messages):
        message.value.return_value = json.dumps({"user_id": "ana", "item_id": index}).encode()
    consumer.consume.side_effect = [messages]
    consumer.list_topics.return_value.topics = {"events": mock.Mock(error=None)}
    client = mock.Mock(send_events=send_events, get_event_types=lambda: ["click"])
    TopicConsumer(consumer, client, ReadOptions(), None, backfill=False).consume_topic("events", stop_event)
    assert saved_ids == list(map(str, range(20)))
