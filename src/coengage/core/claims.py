"""The file that tells which of a cluster and its copies has last used a shared location."""

from typing import TypeVar

import msgspec

from coengage.core.errors import UnavailableError
from coengage.core.files import compute_checksum

Claim = TypeVar("Claim", bound=msgspec.Struct)


def encode_claim(claim: msgspec.Struct) -> bytes:
    body = msgspec.json.encode(claim)
    return b"\n".join([compute_checksum([body]).encode(), body])


def decode_claim(content: bytes, claim_type: type[Claim], setting: str) -> Claim | None:
    """Return None if `content` is damaged. `setting` names the location."""
    checksum, _, body = content.partition(b"\n")
    if checksum != compute_checksum([body]).encode():
        return None
    try:
        return msgspec.json.decode(body, type=claim_type)
    except msgspec.DecodeError as error:
        raise UnavailableError(f"a later release has claimed {setting}: {error}") from error
