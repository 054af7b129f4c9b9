"""Authorization of requests on the public port."""

import hashlib
import re
from collections.abc import Mapping

from coengage.config.cluster import Scope
from coengage.core.errors import AuthenticationError, PermissionDeniedError

ACCESS_HEADERS = b"authorization", b"origin", b"host", b"user-agent"
_LOOPBACK_PATTERN = re.compile(rb"(https?://)?(localhost|127(\.\d+){3}|\[::1\])(:\d+)?", re.IGNORECASE)


def _hash_key(key: bytes) -> bytes:
    """Keys are looked up by digest, so that the lookup's timing reveals nothing about them."""
    return hashlib.blake2s(key).digest()


def _check_browser_origin(headers: Mapping[bytes, bytes]) -> None:
    """Refuse what a web page of another site sends to a server on loopback, also after DNS rebinding."""
    origin = headers.get(b"origin")
    if origin is None and headers.get(b"user-agent", b"").startswith(b"Mozilla/"):
        origin = headers.get(b"host")
    if origin is not None and not _LOOPBACK_PATTERN.fullmatch(origin):
        raise PermissionDeniedError(f"browser requests from {origin.decode('latin-1')!r} need security.api_keys")


class AccessPolicy:
    def __init__(self, api_keys: Mapping[Scope, tuple[str, ...]]) -> None:
        self._scopes: dict[bytes, set[Scope]] = {}
        for scope, keys in api_keys.items():
            for key in keys:
                self._scopes.setdefault(_hash_key(key.encode()), set()).add(scope)

    def list_read_headers(self, headers: Mapping[bytes, bytes]) -> tuple[bytes, ...]:
        """Return the names of the `headers` whose values must stay the same for `check_access` to have one result."""
        if self._scopes:
            return (b"authorization",)
        return (b"origin", b"host") if _LOOPBACK_PATTERN.fullmatch(headers.get(b"host", b"")) else ACCESS_HEADERS

    def check_access(self, required_scopes: tuple[Scope, ...], headers: Mapping[bytes, bytes]) -> None:
        """Refuse a request unless its `headers` (lowercase names) have a key with one of `required_scopes`, if any."""
        if not self._scopes:
            _check_browser_origin(headers)
        elif required_scopes:
            scheme, _, key = headers.get(b"authorization", b"").strip().partition(b" ")
            scopes = self._scopes.get(_hash_key(key.strip())) if key and scheme.lower() == b"bearer" else None
            if scopes is None:
                raise AuthenticationError("missing or unknown API key: send the header `Authorization: Bearer <key>`")
            if scopes.isdisjoint(required_scopes):
                raise PermissionDeniedError(f"this route needs an API key with scope {' or '.join(required_scopes)}")
