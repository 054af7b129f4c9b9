"""The parts of a Delta Lake table. This module needs the `delta` extra."""

import contextlib
import functools
import os
import re
from collections.abc import Iterator
from urllib.parse import parse_qsl, unquote

import pyarrow as pa
import pyarrow.dataset as ds
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, DeltaProtocolError
from pyarrow import fs

from coengage.core.errors import InvalidInputError
from coengage.events.readers.base import CHUNK_ROWS
from coengage.events.readers.input_file import TablePart

_EXTERNAL_PATH = re.compile(r"^(/|[\w+.-]+:)|(^|/)\.\.(/|$)")  # An absolute path, a URL, or a path with `..`.


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except DeltaError as error:
        raise InvalidInputError(f"cannot read the Delta Lake table: {error}") from error


def list_delta_parts(filesystem: fs.FileSystem, root: str, query: str) -> list[TablePart]:
    """Return one part per data file of the current version. `query` is that of an S3 URL.

    Only deltalake's own engine applies deletion vectors and column mapping. It scans a table as one part.
    """
    uri, options = root, {}
    if isinstance(filesystem, fs.S3FileSystem):
        uri, options = f"s3://{root}", _create_storage_options(filesystem.region, dict(parse_qsl(query)))
    with _convert_errors():
        table = DeltaTable(uri, storage_options=options)
        schema, partition_names = pa.schema(table.schema().to_arrow()), table.metadata().partition_columns
        actions = pa.table(table.get_add_actions()).select(["path", "size_bytes"]).to_pydict()
        sizes = dict(zip(map(unquote, actions["path"]), actions["size_bytes"], strict=True))
        for path in filter(_EXTERNAL_PATH.search, sizes):  # deltalake would read a local file for a table on S3.
            cause = f"the Delta Lake table names the file {path!r:.300} outside its directory, as a shallow clone does"
            raise InvalidInputError(f"{cause}; make a deep clone, or export the table to Parquet")
        try:
            dataset = table.to_pyarrow_dataset(filesystem=fs.SubTreeFileSystem(root, filesystem))
        except DeltaProtocolError:
            scan_table = functools.partial(_scan_table, uri, table.version(), options)
            size, data_paths = sum(sizes.values()), [f"{root}/{path}" for path in sizes]
            return [TablePart(root, size, str(table.version()), schema, partition_names, scan_table, data_paths)]
    fragments = sorted(dataset.get_fragments(), key=lambda fragment: fragment.path)
    return [
        TablePart(
            f"{root}/{fragment.path}",
            sizes[fragment.path],
            "",
            schema,
            partition_names,
            functools.partial(_scan_file, dataset.filesystem, fragment.path, fragment.partition_expression, schema),
        )
        for fragment in fragments
    ]


def _create_storage_options(region: str, parameters: dict[str, str]) -> dict[str, str]:
    """Give deltalake's own S3 client the region and the endpoint that Arrow uses, so that it looks up neither."""
    endpoint = parameters.get("endpoint_override") or os.getenv("AWS_ENDPOINT_URL_S3") or os.getenv("AWS_ENDPOINT_URL")
    if not endpoint:
        return {"AWS_REGION": region}
    url = endpoint if "://" in endpoint else f"{parameters.get('scheme', 'https')}://{endpoint}"
    return {"AWS_REGION": region or "us-east-1", "AWS_ENDPOINT_URL": url, "AWS_ALLOW_HTTP": "true"}


def _scan_file(
    filesystem: fs.FileSystem, path: str, partition: ds.Expression, schema: pa.Schema, names: list[str]
) -> Iterator[pa.RecordBatch]:
    parquet_format = ds.ParquetFileFormat(coerce_int96_timestamp_unit="ms", pre_buffer=False)
    fragment = parquet_format.make_fragment(path, filesystem, partition)
    return fragment.to_batches(schema, columns=names, batch_size=CHUNK_ROWS, batch_readahead=1)


def _scan_table(uri: str, version: int, options: dict[str, str], names: list[str]) -> Iterator[pa.RecordBatch]:
    with _convert_errors():
        yield from pa.RecordBatchReader.from_stream(DeltaTable(uri, version, options).scan(names))
