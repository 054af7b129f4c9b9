"""Reloads of the keys and the certificate under `up`, with invalid files and failing request processes."""

import contextlib
import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest
import tomli_w
from cryptography.hazmat.primitives import serialization

from tests.server.test_reloading import NO_VERSION_STATUS, create_security, get_status
from tests.support.child_processes import find_child
from tests.support.cluster import LocalCluster
from tests.support.http_socket import HttpSocket
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reload")
    config = {"security": create_security(directory, "first")[0]}
    with LocalCluster(directory, config, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        yield cluster


def get_server_pid(cluster):
    return cluster.get_node("server-0")["pid"]


def write_security(cluster, security, name="../config.toml"):
    values = tomllib.loads((path := cluster.data_directory / name).read_text())
    path.write_text(tomli_w.dumps(values | {"security": values["security"] | security}))


@contextlib.contextmanager
def expect_log_entry(cluster, text):
    path = cluster.data_directory / "logs/server-0.log"
    entry_count = path.read_text().count(text)
    yield
    wait_until(lambda: path.read_text().count(text) > entry_count, text, 120)


def wait_for_key(cluster, context, name):
    def is_accepted():
        with contextlib.suppress(OSError), HttpSocket(urlsplit(cluster.url).port, context) as connection:
            return get_status(connection, name) == NO_VERSION_STATUS

    wait_until(is_accepted, f"the key {name}", 120)


def signal_request_process(cluster, signal_number):
    server = psutil.Process(get_server_pid(cluster))  # With a cold kernel cache, it also has a compiler process.
    find_child(server, "processes.request_process").send_signal(signal_number)


@pytest.fixture
def context(cluster, tmp_path):
    """A client's context for the certificate that a SIGHUP to `up` has loaded, with the key "current"."""
    security, context = create_security(tmp_path, "current")
    write_security(cluster, security)
    with expect_log_entry(cluster, "reloaded"):
        cluster.process.send_signal(signal.SIGHUP)
    wait_for_key(cluster, context, "current")
    return context


def test_restarted_request_process_keeps_the_last_valid_certificate(cluster, context, tmp_path):
    pid = get_server_pid(cluster)
    (tmp_path / "current/node.pem").write_text("invalid")
    with expect_log_entry(cluster, "cannot load security.tls_certificate"):
        os.kill(pid, signal.SIGHUP)
    with expect_log_entry(cluster, "restarting request process"):
        signal_request_process(cluster, signal.SIGKILL)
    wait_for_key(cluster, context, "current")
    assert get_server_pid(cluster) == pid


def test_request_process_that_fails_to_start_does_not_end_the_server(cluster, context, tmp_path):
    pid, path = get_server_pid(cluster), cluster.data_directory / "secrets/node-key.pem"
    moved_path = path.rename(path.with_suffix(".moved"))
    try:
        with expect_log_entry(cluster, "request process fails to start"):
            signal_request_process(cluster, signal.SIGKILL)
    finally:
        moved_path.rename(path)
    wait_for_key(cluster, context, "current")
    assert get_server_pid(cluster) == pid


def test_reload_replaces_a_hung_request_process(cluster, context, tmp_path):
    security, new_context = create_security(tmp_path, "new")
    write_security(cluster, security)
    signal_request_process(cluster, signal.SIGSTOP)
    with expect_log_entry(cluster, "restarting request process"):
        os.kill(get_server_pid(cluster), signal.SIGHUP)
    assert "request process does not answer" not in (cluster.data_directory / "logs/server-0.log").read_text()
    wait_for_key(cluster, new_context, "new")


def test_edit_of_a_generated_file_outlasts_a_restart(cluster, context):
    write_security(cluster, {"api_keys": {"admin": ["other" * 8]}}, "config/server-0.toml")
    os.kill(get_server_pid(cluster), signal.SIGHUP)
    wait_for_key(cluster, context, "other")
    cluster.stop()
    cluster.start()
    wait_for_key(cluster, context, "other")
    write_security(cluster, {"api_keys": {"admin": ["newest" * 8]}})
    os.kill(get_server_pid(cluster), signal.SIGHUP)
    wait_for_key(cluster, context, "newest")


def test_restarted_server_survives_an_early_sighup_and_keeps_the_reloaded_key(cluster, context):
    def is_blocking_sighup():
        status = Path(f"/proc/{pid}/status").read_text()
        return int(status.partition("SigBlk:")[2].split()[0], 16) == 1 << signal.SIGHUP - 1

    for is_signaled in False, True:
        old_pid = get_server_pid(cluster)
        os.killpg(old_pid, signal.SIGKILL)
        wait_until(lambda: get_server_pid(cluster) != old_pid, "the restart")  # noqa: B023
        pid = get_server_pid(cluster)
        if is_signaled:
            wait_until(is_blocking_sighup, "the interpreter's start")
            with expect_log_entry(cluster, "reloaded"):
                os.kill(pid, signal.SIGHUP)
        wait_for_key(cluster, context, "current")
        assert get_server_pid(cluster) == pid


@pytest.mark.parametrize("setting", ["TLS_CERTIFICATE", "SECRETS_DIRECTORY"])
def test_encrypted_key_is_refused_without_a_prompt(tmp_path, first_port, setting):
    security, _ = create_security(tmp_path, "key")
    key = serialization.load_pem_private_key((path := Path(security["tls_key"])).read_bytes(), None)
    encryption = serialization.BestAvailableEncryption(b"passphrase")
    path.write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, encryption))
    values = {
        "security": security if setting == "TLS_CERTIFICATE" else {"secrets_directory": "key"},
        "cluster": {"storage_nodes": [f"127.0.0.1:{first_port + 10}"]},
        "node": {"data_directory": str(tmp_path / "data"), "http_port": first_port, "port": first_port + 1},
    }
    (tmp_path / "node.toml").write_text(tomli_w.dumps(values))
    arguments = [sys.executable, "-m", "coengage", "node", "server", "--config", tmp_path / "node.toml"]
    result = subprocess.run(arguments, input="", capture_output=True, text=True, start_new_session=True, timeout=300)
    assert result.returncode == 1 and "the key is encrypted" in result.stderr
