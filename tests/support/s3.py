"""A real S3-compatible server (MinIO) on loopback."""

import contextlib
import os
import shutil
import subprocess
import urllib.request

import pytest
from pyarrow import fs

from coengage.roles.storage.etcd_binary import install_program
from tests.support.waiting import wait_until

_ACCESS_KEY, _SECRET_KEY, _REGION, _BUCKET = "test-access-key", "test-secret-key", "us-east-1", "bucket"


@pytest.fixture
def get_s3_url(tmp_path, first_port, monkeypatch):
    """Start the server, and return a function from an object key to its URL. Child processes inherit the keys."""
    address = f"127.0.0.1:{first_port}"
    client_variables = {
        "AWS_ACCESS_KEY_ID": _ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": _SECRET_KEY,
        "AWS_REGION": _REGION,
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    for name, value in client_variables.items():
        monkeypatch.setenv(name, value)
    server_variables = {
        "MINIO_ROOT_USER": _ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": _SECRET_KEY,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "HOME": str(tmp_path),
    }

    def is_ready():
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/minio/health/cluster"):
            return True

    executable = shutil.which("minio") or install_program("minio", "minio-server")
    command = [executable, "server", "--quiet", "--address", address, tmp_path / "s3"]
    with subprocess.Popen(command, env=os.environ | server_variables) as server:
        try:
            wait_until(is_ready, "MinIO")
            query = f"region={_REGION}&scheme=http&endpoint_override={address}"
            filesystem, _ = fs.FileSystem.from_uri(f"s3://{_BUCKET}?{query}&allow_bucket_creation=true")
            filesystem.create_dir(_BUCKET)
            yield lambda key: f"s3://{_BUCKET}/{key}?{query}"
        finally:
            server.kill()
