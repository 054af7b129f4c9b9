"""Key changes and restarts under `up`, with a full disk, a damaged file or a closed stderr."""

import asyncio
import errno
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import click
import pytest

from coengage.cli.local_cluster import supervisor as supervisor_module
from coengage.cli.local_cluster.process import NodeProcess
from coengage.config import load_config, parse_config
from coengage.config import source as source_module
from coengage.core.tasks import cancel_tasks
from coengage.roles.server.processes import reloading
from tests.support.waiting import wait_until


def write_source(directory, key):
    (path := directory / "source.toml").write_text(f"node.name = 'server-0'\nsecurity.api_keys.admin = ['{key}']")
    return path


def read_generated_keys(directory):
    return load_config(directory / "config/server-0.toml").security.api_keys["admin"]


def fail_writes(patch):
    patch.setattr(source_module, "write_atomically", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))


def list_restarted_roles(supervisor):
    subprocess.Popen.reset_mock()
    assert supervisor._restart_exited_nodes()
    return [call.args[0][4] for call in subprocess.Popen.call_args_list]


@pytest.fixture
def supervisor(tmp_path, monkeypatch):
    """Its server and worker exit at once after each start."""
    monkeypatch.setenv("COENGAGE_CONFIG_SOURCE", "")  # Restores the variable after the test.
    monkeypatch.setattr(subprocess, "Popen", Mock())
    monkeypatch.setattr(NodeProcess, "kill", Mock())
    monkeypatch.setattr(supervisor_module, "_MIN_SECONDS_BETWEEN_STARTS", 0)
    source_module.export_config_source(path := write_source(tmp_path, "old"))
    nodes = [NodeProcess("server", load_config(path), tmp_path), NodeProcess("worker", parse_config({}), tmp_path)]
    for node in nodes:
        node.start()
    (supervisor := supervisor_module.Supervisor(nodes, tmp_path))._nodes.extend(nodes)
    return supervisor


def test_server_does_not_restart_while_an_edit_disables_its_keys(supervisor, tmp_path, capsys):
    text = (path := tmp_path / "config/server-0.toml").read_text()
    path.write_text(text.replace('"old",', ""))
    for _ in range(2):
        assert list_restarted_roles(supervisor) == ["worker"]
    assert capsys.readouterr().err.count("disables security.api_keys") == 1
    path.write_text(text.replace('"old"', '"new"'))
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)


def test_deleted_file_is_generated_again_with_the_reloaded_keys(supervisor, tmp_path):
    write_source(tmp_path, "new")
    supervisor.reload_servers()
    (tmp_path / "config/server-0.toml").unlink()
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)


def test_server_restarts_only_with_the_keys_of_a_reload_on_a_full_disk(supervisor, tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        fail_writes(patch)
        assert list_restarted_roles(supervisor) == ["server", "worker"]
        write_source(tmp_path, "new")
        supervisor.reload_servers()
        assert list_restarted_roles(supervisor) == ["worker"]
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)


async def test_server_reloads_its_keys_on_a_full_disk(supervisor, tmp_path, monkeypatch):
    path, pool = tmp_path / "config/server-0.toml", AsyncMock()
    write_source(tmp_path, "new")
    fail_writes(monkeypatch)
    monkeypatch.setattr(reloading, "_logger", logger := Mock())
    task = asyncio.create_task(reloading.reload_on_signal(path, load_config(path), pool, Mock()))
    try:
        await asyncio.sleep(0)  # The task installs its handler before its first wait.
        signal.raise_signal(signal.SIGHUP)
        await asyncio.to_thread(wait_until, lambda: logger.method_calls, "the result of the reload")
    finally:
        await cancel_tasks(task)
        asyncio.get_running_loop().remove_signal_handler(signal.SIGHUP)
    assert [call.args[0].security.api_keys for call in pool.set_config.call_args_list] == [{"admin": ("new",)}]


@pytest.mark.parametrize("content", [b"", b"[]", b'{"api_keys": "\xff"}'])
def test_damaged_record_of_the_source_counts_as_missing(supervisor, tmp_path, content):
    (tmp_path / "config/server-0.source").write_bytes(content)
    write_source(tmp_path, "new")
    supervisor.reload_servers()
    assert read_generated_keys(tmp_path) == ("new",)


def test_restarts_are_reported_to_the_caller_without_stderr(supervisor, monkeypatch):
    monkeypatch.setattr(click, "echo", Mock(side_effect=BrokenPipeError))
    monkeypatch.setattr(supervisor._monitor, "is_alive", lambda: True)
    assert list_restarted_roles(supervisor) == ["server", "worker"]


@pytest.mark.parametrize("write_count", range(3))
def test_key_of_an_interrupted_update_does_not_count_as_an_edit(supervisor, tmp_path, write_count):
    write_file, remaining_writes = source_module.write_atomically, iter(range(write_count))

    def write_until_failure(*arguments):
        if next(remaining_writes, None) is None:
            raise OSError(errno.EIO, "Input/output error")
        write_file(*arguments)

    write_source(tmp_path, "revoked")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(source_module, "write_atomically", write_until_failure)
        supervisor.reload_servers()
    write_source(tmp_path, "old")
    supervisor.reload_servers()
    assert read_generated_keys(tmp_path) == ("old",)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_restart_applies_keys_that_only_the_server_had_reloaded(supervisor, tmp_path, is_deleted):
    write_source(tmp_path, "new")
    if is_deleted:
        (tmp_path / "config/server-0.toml").unlink()
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)


def test_restart_with_an_invalid_source_keeps_the_keys_that_the_server_wrote(supervisor, tmp_path):
    reloading.update_generated_file(tmp_path / "config/server-0.toml", load_config(write_source(tmp_path, "new")))
    (tmp_path / "source.toml").write_text("[")
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)


def test_reload_without_changes_does_not_prevent_a_restart_on_a_full_disk(supervisor, monkeypatch):
    fail_writes(monkeypatch)
    supervisor.reload_servers()
    assert list_restarted_roles(supervisor) == ["server", "worker"]


def test_outdated_keys_of_a_concurrent_update_do_not_count_as_an_edit(supervisor, tmp_path, monkeypatch):
    def write_and_start_other_update(*arguments):
        write_config(*arguments)
        monkeypatch.setattr(source_module, "write_config", write_config)
        server_update.start()
        server_update.join(0.5)  # It times out if the updates exclude each other.

    arguments = tmp_path / "config/server-0.toml", load_config(write_source(tmp_path, "revoked"))
    server_update = threading.Thread(target=reloading.update_generated_file, args=arguments)
    write_config = source_module.write_config
    monkeypatch.setattr(source_module, "write_config", write_and_start_other_update)
    write_source(tmp_path, "new")
    supervisor.reload_servers()
    server_update.join()
    supervisor.reload_servers()
    assert read_generated_keys(tmp_path) == ("new",)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_restart_with_an_unreadable_source_does_not_write_the_keys_of_a_failed_update(supervisor, tmp_path, is_deleted):
    source_path = write_source(tmp_path, "revoked")
    with pytest.MonkeyPatch.context() as patch:
        fail_writes(patch)
        supervisor.reload_servers()
    reloading.update_generated_file(tmp_path / "config/server-0.toml", load_config(write_source(tmp_path, "new")))
    source_path.write_text("[")
    if is_deleted:
        source_path.unlink()
    assert list_restarted_roles(supervisor) == ["worker"]
    assert read_generated_keys(tmp_path) == ("new",)
    write_source(tmp_path, "new")
    assert list_restarted_roles(supervisor) == ["server", "worker"]


def test_restart_after_the_servers_own_failed_update_needs_a_valid_source(supervisor, tmp_path):
    options, path = subprocess.Popen.call_args_list[0].kwargs, tmp_path / "config/server-0.toml"
    source_path = write_source(tmp_path, "new")
    with pytest.MonkeyPatch.context() as patch:
        fail_writes(patch)
        patch.setattr("os.environ", options["env"])
        assert reloading._load_changes(path, load_config(path)).security.api_keys == {"admin": ("new",)}
    source_path.write_text("[")
    assert list_restarted_roles(supervisor) == ["worker"]
    write_source(tmp_path, "new")
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)
    assert int(options["env"][reloading.WRITE_FAILURE_VARIABLE]) in options["pass_fds"]


@pytest.mark.parametrize("text", ["a = " + "[" * 5000, 'security.tls_key = "\\u0000"'], ids=["nested", "null"])
def test_malformed_source_keeps_the_keys_and_the_supervision(supervisor, tmp_path, text):
    (tmp_path / "source.toml").write_text(text)
    supervisor.reload_servers()
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("old",)


@pytest.mark.parametrize("create_source", [os.mkdir, os.mkfifo])
def test_restart_without_a_regular_source_file_does_not_restore_a_revoked_key(supervisor, tmp_path, create_source):
    path, source_path = tmp_path / "config/server-0.toml", write_source(tmp_path, "new")
    with pytest.MonkeyPatch.context() as patch:
        fail_writes(patch)
        patch.setattr("os.environ", subprocess.Popen.call_args_list[0].kwargs["env"])
        reloading._load_changes(path, load_config(path))
    source_path.unlink()
    create_source(source_path)
    for _ in range(2):
        assert list_restarted_roles(supervisor) == ["worker"]
    (source_path.rmdir if source_path.is_dir() else source_path.unlink)()
    write_source(tmp_path, "new")
    assert list_restarted_roles(supervisor) == ["server", "worker"]
    assert read_generated_keys(tmp_path) == ("new",)
    source_path.unlink()
    create_source(source_path)
    assert list_restarted_roles(supervisor) == ["server", "worker"]


def test_deeply_nested_key_keeps_the_supervision(supervisor, tmp_path):
    table = "{" + ".".join("a" * 500) + " = "  # The total depth exceeds the recursion limit of each Python version.
    (tmp_path / "source.toml").write_text("log.retention = " + table * 200 + "1" + "}" * 200)
    supervisor.reload_servers()
    assert list_restarted_roles(supervisor) == ["server", "worker"]


@pytest.mark.parametrize("is_supervisor_signaled", [False, True])
def test_restart_after_the_servers_successful_retry_needs_no_valid_source(supervisor, tmp_path, is_supervisor_signaled):
    path, source_path = tmp_path / "config/server-0.toml", write_source(tmp_path, "new")
    with pytest.MonkeyPatch.context() as environment_patch:
        environment_patch.setattr("os.environ", subprocess.Popen.call_args_list[0].kwargs["env"])
        with pytest.MonkeyPatch.context() as patch:
            fail_writes(patch)
            if is_supervisor_signaled:
                supervisor.reload_servers()
            reloading._load_changes(path, load_config(path))
        reloading._load_changes(path, load_config(path))
    assert read_generated_keys(tmp_path) == ("new",)
    source_path.write_text("[")
    assert list_restarted_roles(supervisor) == ["server", "worker"]


def test_server_that_is_paused_during_its_update_blocks_no_other_update(supervisor, tmp_path, monkeypatch):
    def write_after_pause(path, config):
        if not is_paused.is_set():
            is_paused.set()
            is_resumed.wait()
        write_config(path, config)

    config = load_config(tmp_path / "source.toml")
    other_config = config.model_copy(update={"node": config.node.model_copy(update={"name": "server-1"})})
    (other_server := NodeProcess("server", other_config, tmp_path)).start()
    supervisor._nodes.append(other_server)
    is_paused, is_resumed, write_config = threading.Event(), threading.Event(), source_module.write_config
    monkeypatch.setattr(source_module, "write_config", write_after_pause)
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(reloading.update_generated_file, tmp_path / "config/server-0.toml", config)
            assert is_paused.wait(60)
            write_source(tmp_path, "new")
            executor.submit(supervisor.reload_servers).result(60)
            assert load_config(tmp_path / "config/server-1.toml").security.api_keys == {"admin": ("new",)}
        finally:
            is_resumed.set()
    (tmp_path / "source.toml").write_text("[")
    assert list_restarted_roles(supervisor) == ["worker", "server"]  # The file of server-0 has the revoked key.
