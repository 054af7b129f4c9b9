"""The librdkafka properties of the consumer and of the dead-letter producer."""

from pathlib import Path
from typing import Any

from coengage.core.errors import InvalidInputError

Properties = dict[str, Any]

CONSUMER_DEFAULTS: Properties = {
    "auto.offset.reset": "earliest",
    "auto.commit.interval.ms": 1000,
    "fetch.queue.backoff.ms": 10,  # By default, fetching pauses for 1 s whenever the prefetch queue is full.
}
# librdkafka commits only the offsets that `store_offsets` received: periodically, before a rebalance and on close.
CONSUMER_REQUIREMENTS: Properties = {
    "enable.auto.commit": True,
    "enable.auto.offset.store": False,
    "enable.partition.eof": True,
}
# The broker's limit decides. Compression leaves room for the headers of a dead letter that was near that limit.
PRODUCER_DEFAULTS: Properties = {"message.max.bytes": 10**9, "compression.type": "gzip"}
PRODUCER_REQUIREMENTS: Properties = {"enable.idempotence": True}  # Implies acks=all.
_RESERVED_NAMES = {"bootstrap.servers", "group.id", *CONSUMER_REQUIREMENTS, *PRODUCER_REQUIREMENTS}
_RESERVED_NAMES |= {"metadata.broker.list", "auto.commit.enable", "offset.store.method"}  # Their older forms.
_LOSSLESS_RESETS = ("earliest", "smallest", "beginning", "error")


def read_properties(path: Path) -> Properties:
    """Read NAME=VALUE lines. An error never quotes a line, which may hold a password."""
    properties = {}
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig", errors="replace").splitlines(), 1):
        name, separator, value = map(str.strip, line.partition("="))
        if not line.strip() or name.startswith("#"):
            continue
        if not separator:
            raise InvalidInputError(f"{path}, line {line_number}: expected NAME=VALUE")
        plain_name = name.removeprefix("topic.")  # librdkafka accepts both.
        if plain_name == "auto.offset.reset" and value.lower() not in _LOSSLESS_RESETS:
            cause = f"{name} must be earliest or error, or a restart before a partition's first commit skips messages"
            raise InvalidInputError(f"{path}, line {line_number}: {cause}; to start later, set the group's offsets")
        if plain_name in _RESERVED_NAMES:
            raise InvalidInputError(f"{path}, line {line_number}: remove {name}, which `coengage consume` sets")
        properties[name] = value
    return properties
