"""`recommend-all` reads the user files, which `build.exportable_versions` therefore doesn't limit."""

from coengage.roles.controller.worker_cleanup import WorkerCleanup
from tests.controller.test_worker_cleanup import cluster, list_names, write_file  # noqa: F401


async def test_user_files_stay_without_exportable_versions(cluster):  # noqa: F811
    update = {"export_files": [await write_file(cluster, f"new/{name}/0") for name in ("edges", "user-nodes")]}
    await cluster.publish_graph("new", shard_count=1, edit_manifest=lambda value: value.model_copy(update=update))
    await WorkerCleanup(cluster.leadership, cluster.files, cluster.loop, 0).delete_unused_files([cluster.worker])
    assert await list_names(cluster) & {"new/edges/0", "new/user-nodes/0"} == {"new/user-nodes/0"}
