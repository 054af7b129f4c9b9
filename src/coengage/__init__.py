"""Candidate retrieval from a precomputed co-engagement graph."""

import importlib.util
from typing import TYPE_CHECKING

from coengage.core.errors import (
    AuthenticationError,
    BatchTooLargeError,
    CoengageError,
    InvalidEventError,
    InvalidInputError,
    OverloadError,
    PermissionDeniedError,
    UnavailableError,
)

if TYPE_CHECKING:
    from coengage.client.async_client import AsyncClient
    from coengage.client.blocking_client import Client
    from coengage.recommender import Recommender

__all__ = [
    "AsyncClient",
    "AuthenticationError",
    "BatchTooLargeError",
    "Client",
    "CoengageError",
    "InvalidEventError",
    "InvalidInputError",
    "OverloadError",
    "PermissionDeniedError",
    "Recommender",
    "UnavailableError",
]
if not importlib.util.find_spec("coengage.recommender"):  # coengage-client lacks it.
    __all__.remove("Recommender")

# Imported on first use, so that a client application loads neither numba nor Dask.
_MODULE_NAMES = {"AsyncClient": "client.async_client", "Client": "client.blocking_client", "Recommender": "recommender"}


def __getattr__(name: str) -> object:
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    module_name = f"coengage.{_MODULE_NAMES[name]}"
    if not importlib.util.find_spec(module_name):
        raise ImportError(f"to use {name}, install coengage instead of coengage-client")
    return getattr(importlib.import_module(module_name), name)
