import signal
import tomllib
from urllib.parse import urlsplit

import httpx
import pytest
import tomli_w

from coengage import Client, InvalidInputError
from coengage.config import load_config
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles, create_tls_context
from tests.support.cluster import LocalCluster
from tests.support.http_socket import HttpSocket
from tests.support.waiting import wait_until

NO_VERSION_STATUS = 503


def create_security(directory, name):
    """Return a [security] section with a new key and authority, and a client's context for it."""
    write_credentials(directory / name, ["127.0.0.1"])
    files = TlsFiles.from_directory(directory / name)
    paths = {"tls_certificate": str(files.certificate), "tls_key": str(files.key)}
    return paths | {"api_keys": {"admin": [name * 8]}}, create_tls_context(files, is_server=False)


def get_status(connection, name):
    return connection.send_request(
        "/v1/recommendations?user_id=a", headers=[f"Authorization: Bearer {name * 8}"]
    ).status


def test_sighup_replaces_keys_and_certificate_unless_they_are_invalid(tmp_path):
    (old_security, old_context), (new_security, new_context) = (
        create_security(tmp_path, name) for name in ("old", "new")
    )

    def reload_security(security, expected_text):
        path = cluster.data_directory / "config" / "server-0.toml"
        values = tomllib.loads(path.read_text())
        path.write_text(tomli_w.dumps(values | {"security": values["security"] | security}))
        cluster.signal_node("server-0", signal.SIGHUP)
        wait_until(
            lambda: expected_text in (cluster.data_directory / "logs" / "server-0.log").read_text(), expected_text
        )

    with (
        LocalCluster(tmp_path, {"security": old_security}, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster,
        HttpSocket(port := urlsplit(cluster.url).port, old_context) as connection,
    ):
        reload_security({"api_keys": {}}, "api_keys on or off")
        reload_security(new_security | {"tls_key": old_security["tls_key"]}, "cannot load security.tls_certificate")
        assert [get_status(connection, name) for name in ("old", "old")] == [NO_VERSION_STATUS] * 2
        reload_security(new_security, "reloaded")
        assert get_status(connection, "old") == 401
        with HttpSocket(port, new_context) as new_connection:
            assert get_status(new_connection, "new") == NO_VERSION_STATUS


def test_sighup_applies_valid_scenarios_and_names_the_edits_that_need_a_restart(tmp_path):
    def reload_source(scenarios, expected_text):
        old_count = log_path.read_text().count(expected_text)
        source_path.write_text(tomli_w.dumps({"scenarios": scenarios}))
        cluster.signal_node("server-0", signal.SIGHUP)
        wait_until(lambda: log_path.read_text().count(expected_text) > old_count, expected_text)

    def count_items(scenario):  # Repeated requests on one connection take the path of the kernels.
        return {len(client.recommend("unknown", scenario=scenario).items) for _ in range(3)}

    config = {"ranking": {"tune": False}, "scenarios": {"old": {"count": 1}, "feed": {"count": 2}}}
    options = {"shards": 1, "replicas": 1, "storage_nodes": 1, "workers": 1}
    with LocalCluster(tmp_path, config, **options) as cluster, Client(cluster.url) as client:
        (source_path,), log_path = tmp_path.glob("*.toml"), cluster.data_directory / "logs" / "server-0.log"
        client.send_events([{"user_id": user, "item_id": item} for user in "ab" for item in "uvwxyz"])
        client.build()
        assert count_items("feed") == {2} and '"old"' in httpx.get(f"{cluster.url}/openapi.json").text
        reload_source({"feed": {"count": 3}, "new": {"count": 4}}, "only after a restart")
        (line,) = (line for line in log_path.read_text().splitlines() if "only after a restart" in line)
        assert "ranking.tune" in line and "scenarios" not in line and "node." not in line
        reload_source({"feed": {"count": -1}}, "invalid configuration at scenarios.feed")
        assert (count_items("feed"), count_items("new")) == ({3}, {4})
        with pytest.raises(InvalidInputError, match="scenario must be among"):
            client.recommend("unknown", scenario="old")
        assert '"old"' not in httpx.get(f"{cluster.url}/openapi.json").text
        metrics = httpx.get(f"{cluster.url}/metrics").text
        assert 'items_total{scenario="feed"} 15.0' in metrics and 'items_total{scenario="new"} 12.0' in metrics
        assert list(load_config(cluster.data_directory / "config" / "server-0.toml").scenarios) == ["feed", "new"]
