import json
from types import SimpleNamespace

from coengage.config import Config
from coengage.publication.records import BuildStatus, VersionRecord
from coengage.publication.store import decode_record
from coengage.roles.server.app.status import Status, set_version_fields


def test_version_of_release_0_4_0_gets_the_defaults_of_later_fields():
    graph = {"build_id": "b", "log_offset": 5, "cut_time_ms": 0, "event_count": 3, "event_checksum": "0"}
    graph |= {"user_count": 2, "item_count": 2, "shard_count": 1, "budget_scale": 1.0}
    record = decode_record(json.dumps([1, {"version": 4, "graph": graph, "assignments": {}}]).encode(), VersionRecord)
    status = Status(server="server-0", time=0, leader=None, event_types=[], log=None, build=BuildStatus(), nodes=[])
    set_version_fields(status, record, SimpleNamespace(config=Config(), get_serving_status=lambda: None))
    assert (status.version, status.event_count, status.history_complete, status.retained_share) == (4, 3, True, 1)
