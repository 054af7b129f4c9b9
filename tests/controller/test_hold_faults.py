"""A held graph while nodes are killed."""

import signal

from tests.controller.test_quality_gate import (  # noqa: F401
    client,
    cluster,
    send_wrong_events,
    wait_for_hold,
    wait_for_publication,
)
from tests.support.waiting import wait_until


def test_no_restart_publishes_a_held_graph(cluster, client):  # noqa: F811
    served = wait_for_hold(client, offset := send_wrong_events(client))
    for node in cluster.get_nodes():
        cluster.signal_node(node["name"], signal.SIGKILL)
        later_offset = client.send_events([{"user_id": 0, "item_id": "sku-0-0"}]).offset

        def has_later_hold(later_offset=later_offset):
            status = client.get_status()
            assert status["log_offset"] < offset
            return (hold := status["build"]["hold"]) and hold["graph"]["log_offset"] >= later_offset

        wait_until(has_later_hold, f"a held graph after the restart of {node['name']}", 180)
    wait_for_publication(client, client.retract_events(first_offset=offset)["offset"])
    assert client.get_status()["event_checksum"] == served["event_checksum"]
