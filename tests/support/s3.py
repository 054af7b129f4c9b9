"""A real S3-compatible server (MinIO) on loopback."""

import contextlib
import os
import shutil
import subprocess
import urllib.request

import pytest
from pyarrow import fs

from coengage.roles.storage.etcd_binary import install_program
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

_ACCESS_KEY, _SECRET_KEY, _REGION, _BUCKET = "test-access-key", "test-secret-key", "us-east-1", "bucket"


class S3Server:
    def __init__(self, directory, address):
        self._directory, self.address = directory, address
        self._query = f"region={_REGION}&scheme=http&endpoint_override={address}"
        self.process = None

    def get_url(self, key):
        return f"s3://{_BUCKET}/{key}?{self._query}"

    def create_bucket(self):
        filesystem, _ = fs.FileSystem.from_uri(f"s3://{_BUCKET}?{self._query}&allow_bucket_creation=true")
        filesystem.create_dir(_BUCKET)

    def start_process(self):
        def is_ready():
            with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{self.address}/minio/health/cluster"):
                return True

        variables = {
            "MINIO_ROOT_USER": _ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": _SECRET_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "HOME": str(self._directory),
        }
        executable = shutil.which("minio") or install_program("minio", "minio-server")
        command = [executable, "server", "--quiet", "--address", self.address, self._directory / "s3"]
        self.process = subprocess.Popen(command, env=os.environ | variables)
        wait_until(is_ready, "MinIO")

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()


@contextlib.contextmanager
def run_s3_server(directory):
    """Yield a running S3Server. Child processes inherit its keys."""
    with reserve_ports() as port, pytest.MonkeyPatch.context() as monkeypatch:
        address = f"127.0.0.1:{port}"
        client_variables = {
            "AWS_ACCESS_KEY_ID": _ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": _SECRET_KEY,
            "AWS_REGION": _REGION,
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        for name, value in client_variables.items():
            monkeypatch.setenv(name, value)
        server = S3Server(directory, address)
        try:
            server.start_process()
            server.create_bucket()
            yield server
        finally:
            server.kill_process()


@pytest.fixture
def get_s3_url(tmp_path):
    """Start the server, and return a function from an object key to its URL."""
    with run_s3_server(tmp_path) as server:
        yield server.get_url
