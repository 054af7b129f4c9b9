import pytest

from tests.support.archived_log import open_empty_log
from tests.support.cluster_storage import StorageCluster
from tests.support.s3 import run_s3_server


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="module")
def archive_url(s3_server):
    return s3_server.get_url("archive")


@pytest.fixture(scope="module")
def storage(tmp_path_factory, archive_url):
    with StorageCluster(tmp_path_factory.mktemp("log"), config={"log": {"archive": archive_url}}) as cluster:
        yield cluster


@pytest.fixture
async def log(storage):
    async with open_empty_log(storage.config) as archived_log:
        yield archived_log
