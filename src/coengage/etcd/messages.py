"""etcd's requests and responses in the JSON gateway's encoding.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits fields that have their default value.
"""

import base64
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

Message: TypeAlias = dict[str, Any]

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

    def encode(self) -> Message:
        names = ("limit", "revision", "min_mod_revision", "keys_only")
        options = {name: value for name in names if (value := getattr(self, name))}
        return _encode_key_range(self.key, self.prefix, self.end) | options


@dataclass(frozen=True)
class Put:
    key: str
    value: bytes
    lease: int = 0

    def encode(self) -> Message:
        return {"key": self.key.encode(), "value": self.value, "lease": str(self.lease)}


@dataclass(frozen=True)
class Delete:
    key: str
    prefix: bool = False
    end: str | None = None  # Exclusive.

    def encode(self) -> Message:
        return _encode_key_range(self.key, self.prefix, self.end)


@dataclass(frozen=True)
class Compare:
    """A transaction's condition. A missing key has version and revisions 0, and fails every value comparison."""

    key: str
    target: Literal["value", "version", "create_revision", "mod_revision", "lease"]
    operator: Literal["==", "!=", "<", ">"]
    operand: int | bytes
    end: str | None = None  # If set, the condition applies to each key from `key` up to `end`, exclusive.

    def encode(self) -> Message:
        return {
            **_encode_key_range(self.key, False, self.end),
            "target": _COMPARE_TARGETS.get(self.target, self.target.upper()),
            "result": _COMPARE_RESULTS[self.operator],
            self.target: self.operand if isinstance(self.operand, bytes) else str(self.operand),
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


def decode_revision(response: Message) -> int:
    return int(response.get("header", {}).get("revision", 0))


def decode_range(response: Message, revision: int) -> RangeResult:
    items = [
        KeyValue(
            base64.b64decode(item["key"]).decode(),
            base64.b64decode(item.get("value", "")),
            int(item["create_revision"]),
            int(item["mod_revision"]),
            int(item["version"]),
            int(item.get("lease", 0)),
        )
        for item in response.get("kvs", ())
    ]
    return RangeResult(revision, items, response.get("more", False))


def decode_txn(response: Message) -> TxnResult:
    revision = decode_revision(response)
    ranges = [item["response_range"] for item in response.get("responses", ()) if "response_range" in item]
    return TxnResult(response.get("succeeded", False), revision, [decode_range(item, revision) for item in ranges])
