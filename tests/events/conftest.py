import pytest

from tests.support.s3 import get_s3_url  # noqa: F401


@pytest.fixture
def small_chunks(monkeypatch):
    for module in ("columnar", "records"):
        monkeypatch.setattr(f"coengage.events.readers.{module}.CHUNK_ROWS", 2)
    for module in ("delimited", "json_files"):
        monkeypatch.setattr(f"coengage.events.readers.{module}.TEXT_BLOCK_SIZE", 1)
    monkeypatch.setattr("coengage.events.readers.delimited.MAX_TITLE_LINES", 1)
