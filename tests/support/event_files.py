"""Writing and reading of small event files."""

from coengage.events.read_options import ReadOptions
from coengage.events.schema import EVENT_SCHEMA
from coengage.events.tables import read_event_table


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def read_rows(events, report=None, **options):
    table = read_event_table(events, ReadOptions(**options), event_types=["click", "like"], report=report)
    assert table.schema == EVENT_SCHEMA
    return table.to_pylist()


def read_pairs(events, **options):
    return [(row["user_id"], row["item_id"]) for row in read_rows(events, **options)]
