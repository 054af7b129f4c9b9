"""The checksum before every value in etcd, whose database has no checksums of its own."""

import base64

import xxhash

# Format version 1. No value of an earlier release starts with 0xC1: UTF-8, MessagePack and zlib headers exclude it.
_MARKER = b"\xc1ce\x01"
_HEADER_SIZE = len(_MARKER) + 8
ENCODED_MARKER_PREFIX = base64.b64encode(_MARKER[:3]).decode()
CHECKSUM_FAILURE = "fails its checksum"


class DamagedValueError(Exception):
    """One member's copy of a key or value is damaged. Another member may have an intact copy."""


def _compute_header(key: bytes, value: bytes) -> bytes:
    return _MARKER + xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key))


def add_checksum(key: bytes, value: bytes) -> bytes:
    return _compute_header(key, value) + value


def verify_checksum(key: bytes, stored_value: bytes, *, is_required: bool) -> bytes:
    """Return the value without its checksum. Unless `is_required`, it may be from a release that stored none."""
    if not (is_required or stored_value.startswith(_MARKER) or has_damaged_header(key, stored_value)):
        return stored_value
    header, value = stored_value[:_HEADER_SIZE], stored_value[_HEADER_SIZE:]
    if header != _compute_header(key, value):
        raise DamagedValueError(f"the value of {key!r} {CHECKSUM_FAILURE}")
    return value


def has_damaged_header(key: bytes, stored_value: bytes) -> bool:
    """Return whether a value without the marker shows that it had a checksum."""
    header, value = stored_value[:_HEADER_SIZE], stored_value[_HEADER_SIZE:]
    return header == bytes(_HEADER_SIZE) or _MARKER + header[len(_MARKER) :] == _compute_header(key, value)
