"""The value of `cluster.storage_nodes`: the configured addresses, until the process learns the current ones."""

import collections
from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated, Any, Literal, overload

import msgspec
from pydantic import GetCoreSchemaHandler, StringConstraints
from pydantic_core import CoreSchema, core_schema

MAX_SET_SIZE = 7
ADDRESS_PATTERN = r"^[A-Za-z0-9_.-]+:[0-9]{1,5}$"
Address = Annotated[str, StringConstraints(pattern=ADDRESS_PATTERN)]


def compute_majority(node_count: int) -> int:
    return node_count // 2 + 1


def find_majority_host(hosts: Sequence[str]) -> str | None:
    """Return the one of the storage nodes' `hosts` that has a majority of several nodes."""
    host, node_count = collections.Counter(hosts).most_common(1)[0]
    return host if node_count > 1 and node_count >= compute_majority(len(hosts)) else None


class StorageSet(msgspec.Struct, frozen=True):
    addresses: tuple[str, ...]
    version: tuple[int, int] = (0, 0)  # It grows with each change of the set.
    format_version: Literal[1] = 1


class StorageNodes(Sequence[str]):
    """The current set. It may change at any `await`, so a caller keeps this object, and no value derived from it.

    It is compared and written to files as the configured list. A pickled copy has the current set too.
    """

    def __init__(self, configured: Iterable[str] = ()) -> None:
        self.configured = tuple(configured)
        if len(set(self.configured)) < len(self.configured):
            raise ValueError("an address is listed twice")
        self.current = StorageSet(self.configured)

    @property
    def has_changed(self) -> bool:
        return self.current.version > (0, 0)

    def adopt_set(self, storage_set: StorageSet) -> None:
        if storage_set.version > self.current.version:
            self.current = storage_set

    @overload
    def __getitem__(self, index: int) -> str: ...
    @overload
    def __getitem__(self, index: slice) -> tuple[str, ...]: ...
    def __getitem__(self, index: int | slice) -> str | tuple[str, ...]:
        return self.current.addresses[index]

    def __len__(self) -> int:
        return len(self.current.addresses)

    def __iter__(self) -> Iterator[str]:
        return iter(self.current.addresses)

    def __eq__(self, other: object) -> bool:
        return self.configured == (other.configured if isinstance(other, StorageNodes) else other)

    def __hash__(self) -> int:
        return hash(self.configured)

    def __repr__(self) -> str:
        return repr(self.configured)

    @classmethod
    def __get_pydantic_core_schema__(cls, _source: Any, handler: GetCoreSchemaHandler) -> CoreSchema:
        serializer = core_schema.plain_serializer_function_ser_schema(lambda nodes: nodes.configured)
        addresses = handler.generate_schema(tuple[Address, ...])
        return core_schema.no_info_after_validator_function(cls, addresses, serialization=serializer)
