from pathlib import Path

import pytest

from coengage.config import Config, parse_config
from coengage.core.errors import InvalidInputError
from coengage.roles.storage import etcd_binary


def write_fake_etcd(directory, version):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    return path


@pytest.mark.parametrize(
    ("version", "is_supported"),
    [(version, True) for version in ("3.4.16", "3.4.19", "3.4.42", "3.5.28", "3.6.9", "3.7.0", "4.0.0")]
    + [(version, False) for version in ("3.3.25", "3.4.20", "3.4.41", "3.5.0", "3.5.27", "3.6.8", "unknown")],
)
def test_etcd_on_path_is_used_only_if_supported(tmp_path, monkeypatch, version, is_supported):
    system_path, installed_path = write_fake_etcd(tmp_path, version), Path("installed")
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr(etcd_binary, "install_program", lambda *_: installed_path)
    assert etcd_binary.find_etcd(Config()) == (system_path if is_supported else installed_path)


def test_missing_or_unsupported_etcd_path_is_refused(tmp_path):
    for path in (tmp_path / "missing", write_fake_etcd(tmp_path, "3.3.25")):
        with pytest.raises(InvalidInputError, match=r"node\.etcd_path=.* version >=3\.4"):
            etcd_binary.find_etcd(parse_config({"node": {"etcd_path": path}}))
