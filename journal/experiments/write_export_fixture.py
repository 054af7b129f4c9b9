"""Writes a small build's export files, and the tables that the installed release makes of them.

Run it with release 0.5.1: python journal/experiments/write_export_fixture.py tests/build/export_0_5_1.tar.xz
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa

from coengage.build.export import GraphExport
from coengage.build.local_build import build_locally
from coengage.cli.export import TABLES
from coengage.config import parse_config
from coengage.events.tables import read_event_table

users, items = np.random.default_rng(0).integers(8, size=(2, 20))
events = read_event_table(pa.table({"user_id": users, "item_id": items}))
with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
    manifest = build_locally(events, parse_config({"ranking": {"tune": False}}), directory := Path(name))
    (directory / "manifest.json").write_text(manifest.model_dump_json())
    for table in TABLES:
        GraphExport(manifest, directory, record_neighbor_count=5).write_partition(table, 0, directory)
    for member in ("manifest.json", *TABLES, *(file.name for file in manifest.export_files)):
        archive.add(directory / member, member)
