"""Values that a node of release 0.4.0 stored after the upgrade. etcd can't tell such a node from a later one.

They have no checksum, like a value whose header is damaged. Damage affects one member, so they count as intact once
a majority has returned the same bytes.
"""

import base64
from collections import defaultdict

import xxhash

from coengage.etcd.checksums import ENCODED_MARKER_PREFIX, add_checksum, has_damaged_header
from coengage.etcd.messages import Message

# What such a node can write without reaching a file service. For these keys, a sole member's vote suffices.
_UNCONFIRMED_PREFIXES = (b"/controller/", b"/log/epochs/", b"/log/pin", b"/log/status", b"/nodes/", b"/publication/")


class LegacyValueVotes:
    def __init__(self, majority: int) -> None:
        self._majority = majority
        self._member_ids: dict[tuple[bytes, bytes], set[str]] = defaultdict(set)  # By key and hash of the value.

    def add_response(self, response: Message) -> None:
        """Count a member's values that lack a checksum. Add one, in place, to each that enough members returned."""
        for reply in response.get("responses", ()):
            for item in reply.get("response_range", {}).get("kvs", ()):
                if item.get("value", "").startswith(ENCODED_MARKER_PREFIX):
                    continue
                key, value = (base64.b64decode(item.get(name, "")) for name in ("key", "value"))
                member_ids = self._member_ids[key, xxhash.xxh3_128_digest(value, int(item.get("mod_revision", 0)))]
                member_ids.add(response["header"]["member_id"])
                required_count = max(self._majority, 1 if key.startswith(_UNCONFIRMED_PREFIXES) else 2)
                if len(member_ids) >= required_count and not has_damaged_header(key, value):
                    item["value"] = base64.b64encode(add_checksum(key, value)).decode()
