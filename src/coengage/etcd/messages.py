"""etcd's requests and responses in the JSON gateway's encoding.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits fields that have their default value.
"""

import base64
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

from coengage.etcd.checksums import CHECKSUM_FAILURE, DamagedValueError, add_checksum, verify_checksum

Message: TypeAlias = dict[str, Any]

MAX_PAGE_SIZE = 500

_COMPARE_TARGETS = {"create_revision": "CREATE", "mod_revision": "MOD"}
_COMPARE_RESULTS = {"==": "EQUAL", "!=": "NOT_EQUAL", "<": "LESS", ">": "GREATER"}


def get_prefix_end(prefix: str) -> str:
    """Return the smallest key above all keys that start with `prefix`."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


def _encode_key_range(key: str, prefix: bool, end: str | None) -> Message:
    end = get_prefix_end(key) if prefix else end
    return {"key": key.encode(), "range_end": end.encode()} if end else {"key": key.encode()}


@dataclass(frozen=True)
class Range:
    key: str
    prefix: bool = False
    end: str | None = None  # Exclusive.
    limit: int = 0
    revision: int = 0
    min_mod_revision: int = 0
    keys_only: bool = False
    page_size: int = MAX_PAGE_SIZE  # Without a `limit`, the client reads all keys, at most this many per request.

    def encode(self) -> Message:
        names = ("revision", "min_mod_revision", "keys_only")
        options = {name: value for name in names if (value := getattr(self, name))}
        return _encode_key_range(self.key, self.prefix, self.end) | options | {"limit": self.limit or self.page_size}


@dataclass(frozen=True)
class Put:
    key: str
    value: bytes
    lease: int = 0

    def encode(self) -> Message:
        return {
            "key": self.key.encode(),
            "value": add_checksum(self.key.encode(), self.value),
            "lease": str(self.lease),
        }


@dataclass(frozen=True)
class Delete:
    key: str
    prefix: bool = False
    end: str | None = None  # Exclusive.

    def encode(self) -> Message:
        return _encode_key_range(self.key, self.prefix, self.end)


@dataclass(frozen=True)
class Compare:
    """A transaction's condition. A missing key has version and revisions 0, and fails every value comparison.

    A value comparison tests equality only, and a value that a release before 0.5.0 stored equals no operand.
    """

    key: str
    target: Literal["value", "version", "create_revision", "mod_revision", "lease"]
    operator: Literal["==", "!=", "<", ">"]
    operand: int | bytes
    end: str | None = None  # If set, the condition applies to each key from `key` up to `end`, exclusive.

    def encode(self) -> Message:
        operand = self.operand
        return {
            **_encode_key_range(self.key, False, self.end),
            "target": _COMPARE_TARGETS.get(self.target, self.target.upper()),
            "result": _COMPARE_RESULTS[self.operator],
            self.target: add_checksum(self.key.encode(), operand) if isinstance(operand, bytes) else str(operand),
        }


Operation: TypeAlias = Range | Put | Delete
_OPERATION_FIELDS = {Range: "request_range", Put: "request_put", Delete: "request_delete_range"}


def encode_operation(operation: Operation) -> Message:
    return {_OPERATION_FIELDS[type(operation)]: operation.encode()}


@dataclass(slots=True)
class KeyValue:
    key: str
    value: bytes
    create_revision: int
    mod_revision: int
    version: int
    lease: int


@dataclass(slots=True)
class RangeResult:
    revision: int  # The store's revision at the time of the read.
    items: list[KeyValue]
    more: bool


@dataclass(slots=True)
class TxnResult:
    succeeded: bool
    revision: int
    ranges: list[RangeResult]  # One per Range of the executed branch.
    raft_term: int = 0


def decode_revision(response: Message) -> int:
    return int(response.get("header", {}).get("revision", 0))


def decode_raft_term(response: Message) -> int:
    return int(response.get("header", {}).get("raft_term", 0))


def _decode_item(item: Message, read: Range, checksum_revision: float) -> KeyValue:
    key, mod_revision = base64.b64decode(item.get("key", "")), int(item.get("mod_revision", 0))
    value = b""
    if not read.keys_only:
        stored_value = base64.b64decode(item.get("value", ""))
        value = verify_checksum(key, stored_value, is_required=mod_revision >= checksum_revision)
    create_revision, version = int(item.get("create_revision", 0)), int(item.get("version", 0))
    # A key that was written once, such as a segment's descriptor, stores its revision twice.
    if not 1 <= version <= mod_revision - create_revision + 1 or (version == 1 and mod_revision != create_revision):
        raise DamagedValueError(f"{key!r} {CHECKSUM_FAILURE}: {create_revision=}, {mod_revision=}, {version=}")
    lease = int(item.get("lease", 0))
    return KeyValue(key.decode(errors="replace"), value, create_revision, mod_revision, version, lease)


def decode_txn(
    response: Message, success: Sequence[Operation], failure: Sequence[Operation], checksum_revision: float
) -> TxnResult:
    """Raise DamagedValueError for a wrong checksum, or a missing one in a value written since `checksum_revision`."""
    result = TxnResult(response.get("succeeded", False), decode_revision(response), [], decode_raft_term(response))
    for operation, reply in zip(success if result.succeeded else failure, response.get("responses", ()), strict=True):
        if isinstance(operation, Range):
            page = reply["response_range"]
            items = [_decode_item(item, operation, checksum_revision) for item in page.get("kvs", ())]
            result.ranges.append(RangeResult(result.revision, items, page.get("more", False)))
    return result
