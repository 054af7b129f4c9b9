"""The consumer skips no message whose type only some servers accept yet."""

import json
import re
import signal
import threading
from unittest import mock

from coengage import Client
from coengage.events.read_options import ReadOptions
from coengage.kafka.consumer import TopicConsumer
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until


def test_type_of_a_restarted_server_is_not_skipped(tmp_path):
    def add_event_type(name):
        path = cluster.data_directory / "config" / f"{name}.toml"
        path.write_text(re.sub(r"(?m)^click = ", "save = 2\nclick = ", path.read_text()))
        cluster.signal_node(name, signal.SIGTERM)

    def end_restart(text, **fields):
        if "unavailable" in text and not causes:
            causes.append(fields["cause"])
            add_event_type("server-1")

    message, consumer, stop_event, letters, causes = mock.Mock(), mock.Mock(), threading.Event(), [], []
    message.value.return_value = json.dumps({"user_id": "ana", "item_id": "tent", "event_type": "save"}).encode()
    message.timestamp.return_value, message.error.return_value = (0, 1_700_000_000_000), None
    consumer.consume.return_value, consumer.store_offsets = [message], lambda _: stop_event.set()
    consumer.list_topics.return_value.topics = {"events": mock.Mock(error=None)}
    config, layout = {"events": {"weights": {"click": 1}}}, {"shards": 1, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path, config, **layout) as cluster, Client(cluster.endpoints[1], timeout=120) as client:
        add_event_type("server-0")
        wait_until(lambda: "save" in client.get_status()["event_types"], "the type in server-1's status", 120)
        with mock.patch("coengage.kafka.consumer.logger", mock.Mock(warning=end_restart)):
            TopicConsumer(consumer, client, ReadOptions(), letters.extend, False).consume_topic("events", stop_event)
        assert not letters and "lacks an event type" in causes[0]
        assert json.loads(client.send_request("POST", "/v1/users/export", b'{"user_id": "ana"}'))["events"]
