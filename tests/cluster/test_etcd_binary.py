import itertools
import shutil
from pathlib import Path

import pytest
import rattler

from coengage.cli.node_files import override_config
from coengage.config import Config, parse_config
from coengage.core.errors import CoengageError, InvalidInputError
from coengage.core.identity import ClusterIdentity, process_membership
from coengage.roles.storage import etcd_binary
from tests.support.damaged_log import flip_bit


def write_fake_etcd(directory, version, name="etcd"):
    directory.mkdir(exist_ok=True)
    path = directory / name
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    return path


@pytest.mark.parametrize(
    ("version", "is_supported"),
    [(version, True) for version in ("3.4.16", "3.4.19", "3.4.42", "3.5.28", "3.6.9")]
    + [
        (version, False)
        for version in ("3.3.25", "3.4.20", "3.4.41", "3.5.0", "3.5.27", "3.6.8", "3.7.0", "4.0.0", "unknown")
    ],
)
def test_etcd_on_path_is_used_only_if_supported(tmp_path, monkeypatch, version, is_supported):
    system_path, installed_path = write_fake_etcd(tmp_path, version), Path("installed")
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    monkeypatch.setattr(etcd_binary, "install_program", lambda *_: installed_path)
    assert etcd_binary.find_etcd(Config()) == (system_path if is_supported else installed_path)


def test_missing_or_unsupported_etcd_path_is_refused(tmp_path):
    for path in (tmp_path / "missing", write_fake_etcd(tmp_path, "3.3.25")):
        with pytest.raises(InvalidInputError, match=r"node\.etcd_path=.* version >=3\.4"):
            etcd_binary.find_etcd(parse_config({"node": {"etcd_path": path}}))


def test_downloads_have_the_same_version_rule(monkeypatch):
    spec = rattler.VersionSpec(etcd_binary._SUPPORTED_VERSIONS)
    monkeypatch.setattr(etcd_binary, "_read_version", lambda version: version)
    for version in itertools.product([3], range(3, 9), range(50)):
        assert spec.matches(rattler.Version(".".join(map(str, version)))) == etcd_binary._is_supported(
            version, version[:2]
        )


@pytest.fixture
def cache_directory(tmp_path, monkeypatch):
    """A cache with the download of release 0.5.0. conda-forge has 3.4.16, 3.4.42 and 3.7.3."""

    def install_program(_, package_spec, cached_name):
        spec = rattler.VersionSpec(package_spec.removeprefix("etcd "))
        version = next(text for text in ("3.7.3", "3.4.42", "3.4.16") if spec.matches(rattler.Version(text)))
        return write_fake_etcd(directory, version, cached_name)

    directory = tmp_path / "coengage"
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path / "bin"))
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    monkeypatch.setattr(etcd_binary, "install_program", install_program)
    write_fake_etcd(directory, "3.7.3", "etcd-for-0.5.0")
    return directory


@pytest.fixture
def release_path(tmp_path, monkeypatch):
    """A local archive that replaces etcd's release for Arm."""
    directory = tmp_path / "etcd-v3.4.16-linux-arm64"
    write_fake_etcd(directory, "3.4.16")
    write_fake_etcd(directory, "unknown", "etcdctl")
    monkeypatch.setattr(etcd_binary, "_ARM_RELEASE_URL", tmp_path.as_uri() + "/etcd-v{version}-linux-arm64.tar.gz")
    return Path(shutil.make_archive(directory, "gztar", tmp_path, directory.name))


async def select_version(config, data_directory):
    config = override_config(config, node={"data_directory": data_directory})
    return etcd_binary._read_version(await etcd_binary.select_member_etcd(config))


@pytest.mark.parametrize("machine", ["x86_64", "aarch64"])
async def test_new_cluster_downloads_the_tested_version(tmp_path, monkeypatch, cache_directory, release_path, machine):
    monkeypatch.setattr("platform.machine", lambda: machine)
    assert await select_version(Config(), tmp_path / "new") == (3, 4, 16)
    release_path.unlink()
    assert await select_version(Config(), tmp_path / "second") == (3, 4, 16)
    assert etcd_binary.find_etcd(Config(), (3, 7)).name == "etcd-for-0.5.0"


def test_damaged_release_archive_is_not_cached(monkeypatch, cache_directory, release_path):
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    content = release_path.read_bytes()
    for damaged_content in (b"<html>", content[:-1], flip_bit(content, len(content) - 8)):
        release_path.write_bytes(damaged_content)
        with pytest.raises(CoengageError, match=r"cannot install etcd from .*: put it on PATH"):
            etcd_binary.find_etcd(Config())
    release_path.write_bytes(content)
    assert etcd_binary._read_version(etcd_binary.find_etcd(Config())) == (3, 4, 16)


async def test_existing_cluster_keeps_its_minor_version(tmp_path, monkeypatch, cache_directory):
    (directory := tmp_path / "new/etcd").mkdir(parents=True)
    (directory / "version.json").write_text('{"minor_version": [3, 7]}')
    write_fake_etcd(tmp_path / "bin", "3.7.3")
    assert await select_version(Config(), tmp_path / "new") == (3, 7, 3)
    write_fake_etcd(tmp_path / "bin", "3.9.0")
    assert await select_version(Config(), tmp_path / "new") == (3, 7, 3)
    monkeypatch.setattr(process_membership, "identity", ClusterIdentity(origin="7"))
    assert await select_version(Config(), tmp_path / "upgraded") == (3, 4, 16)


async def test_etcd_path_may_only_upgrade_by_one_minor_version(tmp_path, monkeypatch):
    async def start_with(version):
        config = parse_config({"node": {"etcd_path": write_fake_etcd(tmp_path / "bin", version)}})
        return await select_version(config, tmp_path)

    monkeypatch.setattr(etcd_binary, "list_log_files", lambda _: ["0.wal"])
    (tmp_path / "etcd").mkdir()
    assert await start_with("3.4.16") == (3, 4, 16)
    with pytest.raises(InvalidInputError, match=r"is etcd 3\.6, but etcd 3\.4 wrote"):
        await start_with("3.6.9")
    assert await start_with("3.5.30") == (3, 5, 30)
    with pytest.raises(InvalidInputError, match=r"is etcd 3\.4, but etcd 3\.5 wrote"):
        await start_with("3.4.16")


async def test_empty_node_takes_the_version_of_the_running_cluster(tmp_path, etcd, etcd_config, cache_directory):
    version = (await etcd.call("maintenance/status", {}))["version"]
    write_fake_etcd(cache_directory, version)
    write_fake_etcd(tmp_path / "bin", "9.0.0")
    assert await select_version(etcd_config, tmp_path) == tuple(map(int, version.split(".")))
