import pytest

from coengage.etcd.client import EtcdClient
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import open_log
from tests.support.s3 import get_s3_url  # noqa: F401


@pytest.fixture(scope="package")
def shared_storage(tmp_path_factory):
    directory = tmp_path_factory.mktemp("log")
    with StorageCluster(directory, config={"log": {"merged_directory": str(directory / "merged")}}) as cluster:
        yield cluster


@pytest.fixture
async def log(shared_storage):
    """An empty log on three storage nodes."""
    async with EtcdClient(shared_storage.config) as etcd:
        await etcd.delete("/log/", prefix=True)
    async with open_log(shared_storage.config) as recorded_log:
        await recorded_log.collect_garbage()
        yield recorded_log
