import asyncio
import contextlib
import ctypes
import os
import select
import shutil
import signal
import socket
import ssl
from pathlib import Path

import httpx
import psutil
import pytest

from coengage.config import Config
from coengage.transport.peer_transport import PeerTransport
from tests.support.cluster import LocalCluster, run_cli
from tests.support.waiting import wait_until


def send_event(cluster, item_id):
    response = httpx.post(
        f"{cluster.url}/v1/events", json=[{"user_id": "u", "item_id": item_id}], trust_env=False, timeout=60
    )
    return response.raise_for_status().json()["offset"]


def list_processes(cluster):
    return psutil.Process(cluster.process.pid).children(recursive=True)


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def assert_one_line_error(result, expected_text):
    assert result.returncode != 0
    assert expected_text in result.stderr and result.stderr.count("\n") == 1, result.stderr


def test_lifecycle(tmp_path, first_port):
    with LocalCluster(tmp_path / "a directory, é", shards=1, replicas=1, workers=1) as cluster:
        arguments = ["up", "--data-directory", cluster.data_directory, "--port", first_port]
        assert cluster.endpoints == [f"http://127.0.0.1:{cluster.port}"]
        assert all(os.getpgid(node["pid"]) == node["pid"] for node in cluster.get_nodes())
        first_offset = send_event(cluster, "first")
        first_version = cluster.run_command("build")["version"]
        assert_one_line_error(run_cli(*arguments), "in use by another coengage process")

        old_pid = cluster.get_node("storage-0")["pid"]
        os.kill(old_pid, signal.SIGKILL)
        wait_until(lambda: cluster.get_node("storage-0")["pid"] != old_pid, "a restart")

        processes = list_processes(cluster)
        cluster.signal_node("worker-0", signal.SIGSTOP)
        wait_until(lambda: psutil.Process(cluster.get_node("worker-0")["pid"]).status() == "stopped", "the pause")
        cluster.process.kill()
        wait_until(lambda: not any(map(is_alive, processes)), "the nodes to exit with `up`")

        cluster.port = first_port  # The data is independent of the ports.
        cluster.start()
        assert run_cli("export", "--url", cluster.url, "--output-directory", tmp_path / "export").returncode == 0
        assert cluster.run_command("status")["version"] == first_version
        assert send_event(cluster, "second") > first_offset
        assert cluster.run_command("build")["event_count"] == 2
        processes = list_processes(cluster)
        cluster.process.send_signal(signal.SIGINT)
        assert cluster.process.wait(60) == 0
        assert not (cluster.data_directory / "cluster.json").exists()
        wait_until(lambda: not any(map(is_alive, processes)), "the nodes to stop", 5)

        assert_one_line_error(run_cli(*arguments, "--storage-nodes", 5), "created with --storage-nodes 3")
        for directory in cluster.data_directory.glob("storage-*"):
            shutil.rmtree(directory)
        result = run_cli(*arguments, "--shards", 1, "--replicas", 1, "--workers", 1)
        assert_one_line_error(result, "all storage nodes are empty")


def is_port_open_to_strangers(port):
    """Return whether a peer or HTTP client without the cluster's secrets gets an answer other than a refusal."""
    with contextlib.suppress(OSError):
        asyncio.run(asyncio.wait_for(PeerTransport(Config()).connect(asyncio.Protocol, "127.0.0.1", port), 2))
        return True
    for scheme in ("http", "https"):
        with contextlib.suppress(httpx.TransportError, ssl.SSLError):
            if httpx.get(f"{scheme}://127.0.0.1:{port}/version", verify=False, trust_env=False, timeout=2).is_success:
                return True
    return False


def find_secondary_thread(pid):
    """Return the ID of a thread, other than the main one, that blocks no signal. An allocator's thread blocks all."""
    return next(
        int(path.name)
        for path in Path(f"/proc/{pid}/task").iterdir()
        if int(path.name) != pid and "SigBlk:\t0000000000000000" in (path / "status").read_text()
    )


def test_internal_ports_need_the_secrets_and_a_signal_during_a_pause_stops_the_cluster(tmp_path):
    with LocalCluster(tmp_path, shards=1, replicas=1, workers=1, storage_nodes=1) as cluster:
        assert all(path.stat().st_mode & 0o077 == 0 for path in (cluster.data_directory / "secrets").iterdir())
        dask_ports = {int(cluster.get_node(name)["address"].split(":")[1]) + 1 for name in ("controller-0", "worker-0")}

        def list_ports():
            connections = []
            for process in list_processes(cluster):
                with contextlib.suppress(psutil.NoSuchProcess):  # A kernel compiler exits when the cache is complete.
                    connections += process.net_connections()
            return {connection.laddr.port for connection in connections if connection.status == psutil.CONN_LISTEN}

        wait_until(lambda: dask_ports <= list_ports(), "the Dask ports", 120)
        assert [port for port in list_ports() - {cluster.port} if is_port_open_to_strangers(port)] == []
        for port in dask_ports:  # A Dask server sends its handshake to every client that it accepts.
            context = httpx.create_ssl_context(verify=False)
            with (
                contextlib.suppress(ssl.SSLError, ConnectionError),
                socket.create_connection(("127.0.0.1", port), 60) as plain,
            ):
                assert not select.select([plain], [], [], 1)[0]
                assert context.wrap_socket(plain).recv(1) == b""

        cluster.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: psutil.Process(cluster.process.pid).status() == psutil.STATUS_STOPPED, "the pause")
        # The kernel gives a signal that arrives during a pause to whichever thread resumes first.
        thread_id = find_secondary_thread(cluster.process.pid)
        assert ctypes.CDLL(None).tgkill(cluster.process.pid, thread_id, signal.SIGTERM) == 0
        cluster.process.send_signal(signal.SIGCONT)
        assert cluster.process.wait(60) == 0


@pytest.mark.parametrize("port_offset", [0, 9])
def test_port_in_use(tmp_path, first_port, port_offset):
    with socket.create_server(("127.0.0.1", first_port + port_offset)):
        result = run_cli("up", "--data-directory", tmp_path, "--port", first_port)
    assert_one_line_error(result, f"127.0.0.1:{first_port + port_offset}")


def test_too_many_nodes(tmp_path, first_port):
    assert_one_line_error(run_cli("up", "--data-directory", tmp_path, "--port", first_port, "--shards", 64), "ports")
