"""Keeps a worker's attempts across scheduler connections, so that a resumed build does not repeat them."""

import io
import pickle
import threading
from collections.abc import Callable, Collection
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import xxhash

from coengage.build.executor import Result
from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference


class _CanonicalPickler(pickle.Pickler):
    """Its output depends neither on the order of sets, nor on the settings that differ between controllers."""

    def persistent_id(self, value: object) -> object:
        if isinstance(value, FileReference):  # A stage has tens of thousands, and each field would cost a call.
            return f"{value.name} {value.checksum} {value.addresses}"
        if isinstance(value, Config):
            return [value.build, value.ranking, value.events, value.serving]
        return sorted(value, key=repr) if isinstance(value, set | frozenset) else None


def compute_digest(value: object) -> str:
    """Return a hash of `value` that is the same in every process."""
    pickler = _CanonicalPickler(buffer := io.BytesIO(), protocol=4)
    pickler.fast = True  # Without the memo, the identity of objects has no effect.
    pickler.dump(value)
    return xxhash.xxh3_128_hexdigest(buffer.getvalue())


class AttemptKey(NamedTuple):
    build_id: str
    stage_digest: str  # Of the stage's build, name, function and inputs.
    task_index: int


@dataclass
class _CachedAttempt:
    result: Future[Any] = field(default_factory=Future)
    cancellation: Future[None] = field(default_factory=Future)


class AttemptCache:
    """Holds running and successful attempts. Any thread may call its methods."""

    def __init__(self) -> None:
        self._attempts: dict[AttemptKey, _CachedAttempt] = {}
        self._lock = threading.Lock()

    def run_attempt(self, key: AttemptKey, run: Callable[[Future[None]], Result], stage_end: Future[None]) -> Result:
        """Return `run(cancellation)`, or the result of an earlier call with `key` if it ends before `stage_end`."""
        with self._lock:
            attempt = self._attempts.setdefault(key, new_attempt := _CachedAttempt())
        if attempt is new_attempt:
            try:
                attempt.result.set_result(run(attempt.cancellation))
            except BaseException:  # An encoder may call `sys.exit`.
                self._discard_matching(lambda other_key: self._attempts[other_key] is attempt)
                raise
        wait([attempt.result, attempt.cancellation, stage_end], return_when=FIRST_COMPLETED)
        if not attempt.result.done():
            raise UnavailableError(f"the earlier attempt of task {key.task_index} has failed or was cancelled")
        result: Result = attempt.result.result()
        return result

    def list_attempts(self, build_id: str) -> list[tuple[str, int]]:
        """Return the `stage_digest` and `task_index` of each attempt of `build_id`."""
        with self._lock:
            return [(key.stage_digest, key.task_index) for key in self._attempts if key.build_id == build_id]

    def discard_duplicates(self, stage_digest: str, used_indexes: Collection[int]) -> None:
        indexes = set(used_indexes)
        self._discard_matching(lambda key: key.stage_digest == stage_digest and key.task_index not in indexes)

    def discard_other_builds(self, build_ids: Collection[str] = ()) -> None:
        self._discard_matching(lambda key: key.build_id not in build_ids)

    def _discard_matching(self, predicate: Callable[[AttemptKey], bool]) -> None:
        """A discarded attempt fails at its current or next transfer."""
        with self._lock:
            for key in list(filter(predicate, self._attempts)):
                self._attempts.pop(key).cancellation.set_result(None)
