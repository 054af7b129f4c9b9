"""Converts the manifests of releases up to 0.5.1, which could divide the item lists and IDs among the shards."""

from coengage.core.files import FileReference
from coengage.core.manifest import Manifest


def _is_item_file(file: FileReference) -> bool:
    return "/item-lists/" in file.name or "/item-ids/" in file.name


def replicate_item_files(manifest: Manifest) -> Manifest:
    """Make every server load all item files, and none of the copies of the most read lists."""
    if not (item_files := [file for files in manifest.shard_files for file in files if _is_item_file(file)]):
        return manifest
    common_files = [file for file in manifest.common_files if "/hot-lists/" not in file.name] + item_files
    shard_files = [[file for file in files if not _is_item_file(file)] for files in manifest.shard_files]
    return manifest.model_copy(
        update={"common_files": common_files, "shard_files": shard_files, "replicated_list_share": 1.0}
    )
