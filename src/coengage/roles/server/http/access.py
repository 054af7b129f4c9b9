"""Authorization of requests on the public port."""

import hashlib
import re
from collections.abc import Mapping

from coengage.config.cluster import Scope
from coengage.roles.server.http.problems import HttpError

_PUBLIC_PATHS = ("/", "/healthz", "/readyz", "/openapi.json")
_READ_PATHS = (
    "/v1/recommendations",
    "/v1/recommendations/batch",
    "/v1/similar-items",
    "/v1/similar-users",
    "/v1/explain",
)
_REQUIRED_SCOPES: dict[str, tuple[Scope, ...]] = {
    **dict.fromkeys(_PUBLIC_PATHS, ()),
    **dict.fromkeys(_READ_PATHS, ("read", "admin")),
    **dict.fromkeys(("/v1/status", "/metrics"), ("read", "write", "admin")),
    **dict.fromkeys(("/v1/events", "/v1/items/hide", "/v1/items/unhide"), ("write", "admin")),
}
_LOOPBACK_PATTERN = re.compile(rb"(https?://)?(localhost|127(\.\d+){3}|\[::1\])(:\d+)?", re.IGNORECASE)


def get_required_scopes(path: str) -> tuple[Scope, ...]:
    """Return the scopes of which a key needs one. The result is empty for a public path."""
    return _REQUIRED_SCOPES.get(path, ("admin",))


def is_write_request(method: str, path: str) -> bool:
    return method == "POST" and path not in (*_PUBLIC_PATHS, *_READ_PATHS)


def _hash_key(key: bytes) -> bytes:
    """Keys are looked up by digest, so that the lookup's timing reveals nothing about them."""
    return hashlib.blake2s(key).digest()


def _check_browser_origin(headers: Mapping[bytes, bytes]) -> None:
    """Refuse what a web page of another site sends to a server on loopback, also after DNS rebinding."""
    origin = headers.get(b"origin")
    if origin is None and headers.get(b"user-agent", b"").startswith(b"Mozilla/"):
        origin = headers.get(b"host")
    if origin is not None and not _LOOPBACK_PATTERN.fullmatch(origin):
        raise HttpError(403, f"browser requests from {origin.decode('latin-1')!r} need security.api_keys")


class AccessPolicy:
    def __init__(self, api_keys: Mapping[Scope, tuple[str, ...]]) -> None:
        self._scopes: dict[bytes, set[Scope]] = {}
        for scope, keys in api_keys.items():
            for key in keys:
                self._scopes.setdefault(_hash_key(key.encode()), set()).add(scope)

    def check_access(self, path: str, headers: Mapping[bytes, bytes]) -> None:
        """Raise HttpError unless a request with `headers` (lowercase names) may use `path`."""
        if not self._scopes:
            _check_browser_origin(headers)
        elif required_scopes := get_required_scopes(path):
            scheme, _, key = headers.get(b"authorization", b"").strip().partition(b" ")
            scopes = self._scopes.get(_hash_key(key.strip())) if key and scheme.lower() == b"bearer" else None
            if scopes is None:
                raise HttpError(401, "missing or unknown API key: send the header `Authorization: Bearer <key>`")
            if scopes.isdisjoint(required_scopes):
                raise HttpError(403, f"this route needs an API key with scope {' or '.join(required_scopes)}")
