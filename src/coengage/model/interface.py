"""What a build expects of the class that `build.encoder` names, and the checked calls into that class."""

import inspect
import pkgutil
from collections.abc import Callable
from copy import deepcopy
from typing import Any, Protocol, Self, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from coengage.config.build import BuildConfig
from coengage.core.array_file import Arrays
from coengage.core.errors import InvalidInputError
from coengage.graph.records import EdgeRecords, NodeFeatures


@runtime_checkable
class Encoder(Protocol):
    """A build passes all nodes as NodesWithIds."""

    @classmethod
    def fit(cls, records: EdgeRecords, seed: int) -> Self:
        """Train on a sample of the graph's edges. It may also declare `options`, `previous` and `task_memory`."""

    def encode(self, nodes: NodeFeatures) -> NDArray[np.float32]:
        """Return one row of unit length per node, or a zero row if the node can't be embedded."""

    def to_arrays(self) -> Arrays:
        """Return the trained state, which the build sends to the other workers."""

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> Self:
        """Restore the state from `to_arrays`. It may also declare the parameter `options`."""


def _select_arguments(method: Callable[..., Encoder], **arguments: object) -> dict[str, Any]:
    """Return the `arguments` whose names `method` declares."""
    return {name: value for name, value in arguments.items() if name in inspect.signature(method).parameters}


def load_encoder_class(config: BuildConfig) -> type[Encoder]:
    setting = f"build.encoder={config.encoder!r}"
    try:
        encoder_class = pkgutil.resolve_name(config.encoder)
    except Exception as error:  # Importing runs the user's code.
        remedy = "; install it or set PYTHONPATH" if isinstance(error, ModuleNotFoundError) else ""
        raise InvalidInputError(f"cannot import {setting}: {type(error).__name__}: {error}{remedy}") from error
    if not isinstance(encoder_class, type) or not issubclass(encoder_class, Encoder):
        raise InvalidInputError(f"{setting} is not a class with fit, encode, to_arrays and from_arrays")
    methods = encoder_class.fit, encoder_class.from_arrays
    if config.encoder_options and not any(_select_arguments(method, options=None) for method in methods):
        raise InvalidInputError(f"build.encoder_options is set, but fit of {setting} has no parameter named options")
    return encoder_class


def fit_encoder(config: BuildConfig, records: EdgeRecords, previous: Encoder | None) -> Encoder:
    fit = load_encoder_class(config).fit
    arguments = _select_arguments(
        fit, options=deepcopy(config.encoder_options), previous=previous, task_memory=int(config.task_memory)
    )
    return fit(records, config.seed, **arguments)


def restore_encoder(config: BuildConfig, arrays: Arrays) -> Encoder:
    from_arrays = load_encoder_class(config).from_arrays
    return from_arrays(arrays, **_select_arguments(from_arrays, options=deepcopy(config.encoder_options)))


def encode_nodes(encoder: Encoder, nodes: NodeFeatures) -> NDArray[np.float32]:
    """Call `encoder.encode`, and check its result, because a configured class is the user's code."""
    vectors = np.ascontiguousarray(encoder.encode(nodes), np.float32)
    method_name, node_count = f"{type(encoder).__name__}.encode", len(nodes.indexes)
    if vectors.ndim != 2 or len(vectors) != node_count:
        raise InvalidInputError(f"{method_name} must return a matrix of {node_count} rows, got shape {vectors.shape}")
    norms = np.sqrt(np.vecdot(vectors, vectors))
    if len(invalid_norms := norms[(norms != 0) & ~(np.abs(norms - 1) < 0.01)]):
        raise InvalidInputError(f"{method_name} must return rows of length 1 or 0, got {invalid_norms[0]}")
    return vectors
