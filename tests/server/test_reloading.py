import signal
import tomllib
from urllib.parse import urlsplit

import tomli_w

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


def test_sighup_names_the_edits_that_need_a_restart(tmp_path):
    with LocalCluster(
        tmp_path, {"ranking": {"tune": False}}, shards=1, replicas=1, storage_nodes=1, workers=1
    ) as cluster:
        (source_path,) = tmp_path.glob("*.toml")
        source_path.write_text(tomli_w.dumps({"scenarios": {"feed": {"count": 5}}}))
        cluster.signal_node("server-0", signal.SIGHUP)
        log_path = cluster.data_directory / "logs" / "server-0.log"
        wait_until(lambda: "only after a restart" in log_path.read_text(), "the report")
        (line,) = (line for line in log_path.read_text().splitlines() if "only after a restart" in line)
        assert "ranking.tune, scenarios.feed" in line
        assert "node." not in line
