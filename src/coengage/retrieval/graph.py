"""The tables of one version that one server holds, as kernels receive them."""

from coengage.index.formats import ROW_PADDING, TABLE_NAMES
from coengage.index.shard_files import ShardFiles
from coengage.index.tables import Table, create_table
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Float32, Struct, UInt8, UInt32


class Graph(Struct):
    item_ids: Table
    user_ids: Table
    item_lists: Table
    user_lists: Table
    histories: Table
    cluster_lists: Table
    popular_items: Array[UInt32]
    popular_weights: Array[Float32]
    empty_row: Bytes  # A list or a history without entries.


def create_graph(files: ShardFiles) -> Graph:
    return Graph(
        popular_items=Array(UInt32, files.common["popular_items"]),
        popular_weights=Array(Float32, files.common["popular_weights"]),
        empty_row=allocate_array(UInt8, 2 * ROW_PADDING),
        **{name: create_table(files, table) for table, name in enumerate(TABLE_NAMES)},
    )
