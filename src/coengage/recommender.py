"""The embedded recommender: a cluster's builder and kernels in one process."""

import os
import tempfile
import threading
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn, Self, Unpack

import msgspec
import numpy as np
import pyarrow as pa
from pydantic import ValidationError

from coengage.build.local_build import build_locally
from coengage.config import load_config, parse_config
from coengage.config.events import list_dislike_types
from coengage.config.usage import describe_unused_settings
from coengage.core.errors import CorruptFileError, InvalidInputError, parse_local_path
from coengage.core.files import FileReference, write_atomically
from coengage.core.fit_progress import FitProgress, print_progress, track_progress
from coengage.core.manifest import Manifest
from coengage.core.process_locks import acquire_directory_lock, acquire_during_forks
from coengage.core.result_tables import CHUNK_ROW_COUNT, concatenate_tables, create_table
from coengage.core.results import Acknowledgement, ImportResult, Item, Recommendations, SimilarItems, SimilarUsers
from coengage.events.id_text import Id, format_directive_ids, format_id, format_ids
from coengage.events.item_tables import read_items
from coengage.events.item_validation import create_attribute_rows
from coengage.events.read_options import EventInput, ItemReadOptions, ReadOptions
from coengage.events.request_options import FilterKeywords, RecommendationKeywords, format_options
from coengage.events.schema import DELETION_SCHEMA, HIDE_SCHEMA, add_log_columns
from coengage.events.tables import ReadReport, list_sources, read_event_table
from coengage.events.validation import validate_id
from coengage.index.private_image import create_private_image, read_verified_file
from coengage.index.shard_files import map_files
from coengage.live.feedback.impressions import select_impressions
from coengage.live.feedback.state import FeedbackOptions
from coengage.log.embedded.future_events import FutureEvents
from coengage.log.embedded.item_records import ItemRecords, read_record_file, write_record_file
from coengage.log.format.records import RecordType
from coengage.log.format.tombstones import Tombstones, add_future_events, create_deletions, generate_hash_key
from coengage.retrieval.completeness import CompletenessCheck
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options, parse_scenarios
from coengage.retrieval.requests import DEFAULT_COUNT, Request
from coengage.retrieval.warmup import compile_in_background

_MANIFEST_NAME = "manifest.json"
_MAX_TIME = 1 << 32
_MAX_APPLIED_ROWS = 250_000  # Bounds the temporary memory, and the time for which requests wait.
_DECODER = msgspec.json.Decoder(Recommendations)


def _encode_ids(ids: Iterable[Id] | None) -> list[bytes]:
    return [] if ids is None else [node_id.encode() for node_id in format_ids(ids)]


def _create_request(
    user_id: Id | None,
    fields: Mapping[str, Any],
    seed_items: Iterable[Id] | None,
    exclude_items: Iterable[Id] | None,
) -> Request:
    user, seeds = b"" if user_id is None else format_id(user_id).encode(), _encode_ids(seed_items)
    if not user and not seeds:
        raise InvalidInputError("user_id is required without seed_items")
    return Request(user, seed_items=seeds, exclude_items=_encode_ids(exclude_items), **fields)


def _read_item_tables(items: EventInput, options: ItemReadOptions, report: ReadReport) -> list[pa.Table]:
    return list(read_items(list_sources(items, options), options, report))


def _read_time_ms(clock: Callable[[], float]) -> int:
    seconds = clock()
    if not 0 <= seconds < _MAX_TIME:
        raise InvalidInputError(f"clock must return Unix seconds from 0 to {_MAX_TIME - 1}, got {seconds}")
    return round(seconds * 1_000_000) // 1000


def _list_saved_files(manifest: Manifest) -> list[FileReference]:
    return [*manifest.get_serving_files(0), *manifest.record_files.values()]


def _read_manifest(directory: Path) -> Manifest:
    path = directory / _MANIFEST_NAME
    try:
        manifest = Manifest.model_validate_json(path.read_bytes())
    except ValidationError as error:
        raise CorruptFileError(f"{path} is not a manifest that this release reads") from error
    for file in _list_saved_files(manifest):
        if not (directory / file.name).resolve().is_relative_to(directory.resolve()):
            raise CorruptFileError(f"{path} names the file {file.name}, which is outside its directory")
    return manifest


class Recommender:
    """Create one with `fit` or `load`. The methods match those of `Client`; results have version 0.

    >>> recommender = Recommender.fit("events.parquet")
    >>> recommender.recommend("user-1").items
    """

    def __init__(self, manifest: Manifest, directory: Path, clock: Callable[[], float] = time.time) -> None:
        self.manifest = manifest
        self._clock = clock
        self._scenarios = parse_scenarios(manifest.scenarios)
        files = manifest.get_serving_files(0)
        feedback = FeedbackOptions(list_dislike_types(manifest.event_weights), manifest.seen_durations)
        with create_private_image(files, directory) as image_path:
            self._engine = LocalEngine(manifest, image_path, feedback=feedback)
            self._file_contents = dict(zip(files, map_files(files, image_path), strict=True))
        self._completeness = CompletenessCheck(self._engine.engines[0].shard.live)
        self._offset = manifest.log_offset
        self._tombstones: Tombstones | None = None
        self._last_deletion_ms = 0
        self._future_events = FutureEvents()
        self._item_records = ItemRecords()
        self._fitted_impressions: pa.Table | None = None
        self._write_lock = threading.RLock()
        self._request_lock = threading.RLock()
        acquire_during_forks(self, [self._write_lock, self._request_lock, self._engine.get_lock()])

    def __reduce__(self) -> NoReturn:
        # Without this, pickle copies gigabytes of untouched live state before it fails.
        raise TypeError("a Recommender can't be pickled or copied: use save(path) and Recommender.load(path)")

    @classmethod
    def fit(
        cls,
        events: EventInput,
        config: Mapping[str, Any] | str | os.PathLike[str] | None = None,
        *,
        items: EventInput | None = None,
        clock: Callable[[], float] = time.time,
        on_progress: Callable[[FitProgress], None] | None = print_progress,
        **read_options: Any,
    ) -> Self:
        """Build a graph from dicts, a pandas, Polars or Arrow table, or paths.

        `config` is a configuration file or its values. `clock` returns the current time in Unix seconds, for the fit
        and all later calls. `on_progress` is called from any thread, one call at a time, as stages start and tasks
        finish. `items` is the input of `upsert_items`. `read_options` are the keywords of ReadOptions, for `events`.
        """
        settings = load_config(Path(config)) if isinstance(config, str | os.PathLike) else parse_config(config or {})
        parse_scenarios(settings.scenarios)  # Report a mistake before the build.
        for warning in describe_unused_settings(settings, "Recommender"):
            warnings.warn(warning, stacklevel=2)
        with track_progress(on_progress) as report_stage:
            report_stage("read", 0, 1)
            table = read_event_table(events, ReadOptions(**read_options), event_types=settings.events.weights)
            if not table:
                raise InvalidInputError("events must hold at least one event")
            item_tables = [] if items is None else _read_item_tables(items, ItemReadOptions(), ReadReport())
            with tempfile.TemporaryDirectory(prefix="coengage-") as directory, compile_in_background():
                manifest = build_locally(
                    table, settings, Path(directory), cut_time_ms=_read_time_ms(clock), on_progress=report_stage
                )
                report_stage("load", 0, 1)
                manifest = manifest.model_copy(update={"scenarios": settings.scenarios})
                recommender = cls(manifest, Path(directory), clock)
                recommender._apply_records(RecordType.ATTRIBUTE, map(create_attribute_rows, item_tables))
                recommender._load_impressions(select_impressions(table, settings.events, manifest.cut_time_ms))
        return recommender

    @classmethod
    def load(cls, path: str | os.PathLike[str], *, clock: Callable[[], float] = time.time) -> Self:
        """Verify and copy the files that `save` wrote. The result doesn't use `path` again."""
        directory = parse_local_path(path).expanduser().absolute()
        manifest = _read_manifest(directory)
        try:
            contents = {file: read_verified_file(directory, file) for file in manifest.record_files.values()}
            recommender = cls(manifest, directory, clock)
        except FileNotFoundError:
            if _read_manifest(directory) == manifest:
                raise
            return cls.load(path, clock=clock)  # A concurrent `save` replaced the files.
        for record_type, file in manifest.record_files.items():
            rows = read_record_file(directory / file.name, contents[file])
            if record_type == "impression":
                recommender._load_impressions(rows)
            else:
                recommender._apply_records(RecordType(record_type), [rows])
        return recommender

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the fitted events, attributes and hides, but no live events, to a directory, replacing earlier ones."""
        if self._tombstones:
            raise InvalidInputError("the fitted graph still holds deleted users: fit it again without their events")
        # Otherwise a concurrent call deletes files that this call's manifest names.
        with acquire_directory_lock(directory := parse_local_path(path).expanduser()):
            self._write_files(directory)

    def _write_files(self, directory: Path) -> None:
        try:
            previous_files = _list_saved_files(_read_manifest(directory))
        except FileNotFoundError:
            previous_files = []
        except CorruptFileError:
            # Without a graph's directories beside it, the manifest is another program's file.
            if not any((directory / file.name).parent.is_dir() for file in self._file_contents):
                raise
            previous_files = []
        for file, content in self._file_contents.items():
            write_atomically(directory / file.name, [content])
        with self._write_lock:
            record_files = self._item_records.write_files(directory)
        if self._fitted_impressions:
            record_files["impression"] = write_record_file(directory, "impression", self._fitted_impressions)
        manifest = self.manifest.model_copy(update={"export_files": [], "models": None, "record_files": record_files})
        write_atomically(directory / _MANIFEST_NAME, [manifest.model_dump_json().encode()])
        for file in set(previous_files) - set(_list_saved_files(manifest)):
            (directory / file.name).unlink(missing_ok=True)

    def recommend(
        self,
        user_id: Id | None = None,
        count: int | None = None,
        *,
        seed_items: Iterable[Id] | None = None,
        exclude_items: Iterable[Id] | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> Recommendations:
        """Return candidates for a user, for `seed_items`, or for both."""
        request = _create_request(user_id, self._parse_options(count, options), seed_items, exclude_items)
        with self._request_lock:  # Otherwise other threads take the GIL at each kernel call, which triples the time.
            return self._answer([request])[0]

    def recommend_batch(
        self,
        user_ids: Iterable[Id],
        count: int | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> list[Recommendations]:
        """Return candidates for each user, in order."""
        fields = self._parse_options(count, options)
        return self._answer([Request(user, **fields) for user in _encode_ids(user_ids)])

    def recommend_table(
        self,
        user_ids: Iterable[Id] | None = None,
        count: int | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> pa.Table:
        """Return an Arrow table with one row per candidate, for `user_ids` in order or for all users of the graph."""
        return concatenate_tables(self.iterate_tables(user_ids, count, **options))

    def iterate_tables(
        self,
        user_ids: Iterable[Id] | None = None,
        count: int | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> Iterator[pa.Table]:
        """Yield the result of `recommend_table` in parts of at most CHUNK_ROW_COUNT rows."""
        fields = self._parse_options(count, options)
        for ids in self._split_users(user_ids, CHUNK_ROW_COUNT // fields.get("count", DEFAULT_COUNT)):
            requests = [Request(user_id.encode(), **fields) for user_id in ids]
            result = self._engine.rank(requests, _read_time_ms(self._clock))
            item_ids = self._engine.read_item_ids(result.items)
            lengths, is_degraded = np.diff(result.offsets), self._lacks_records(fields)
            yield create_table(ids, lengths, item_ids, result.scores, result.sources, is_degraded=is_degraded)

    def get_similar_items(
        self, item_id: Id, count: int | None = None, **options: Unpack[FilterKeywords]
    ) -> SimilarItems:
        fields = parse_options(format_options(count, options, FilterKeywords), self._scenarios)
        is_degraded = self._lacks_records(fields)
        return SimilarItems(
            0, False, is_degraded, *self._engine.find_similar_items(format_id(item_id).encode(), **fields)
        )

    def get_similar_users(self, user_id: Id, count: int = DEFAULT_COUNT) -> SimilarUsers:
        return SimilarUsers(0, False, False, *self._engine.find_similar_users(format_id(user_id).encode(), count))

    def explain(
        self,
        user_id: Id | None = None,
        count: int | None = None,
        *,
        seed_items: Iterable[Id] | None = None,
        exclude_items: Iterable[Id] | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> dict[str, Any]:
        """Return the candidates of `recommend` with the seed items and the cluster behind each."""
        request = _create_request(user_id, self._parse_options(count, options), seed_items, exclude_items)
        return self._engine.explain(request, _read_time_ms(self._clock))

    def send_events(self, events: EventInput, **read_options: Any) -> ImportResult:
        """Apply live events: they become seeds, seen items and pool entries, but don't change the graph."""

        def read_time() -> int:  # An event without a timestamp is new, even in the millisecond of a deletion.
            return max(_read_time_ms(self._clock), self._last_deletion_ms + 1)

        table = read_event_table(
            events,
            ReadOptions(**read_options),
            report=(report := ReadReport()),
            event_types=self.manifest.event_weights,
            default_timestamp=read_time(),
            stream_clock=read_time,
        )
        now_ms = read_time()
        with self._write_lock:
            self._offset += 1
            self._future_events.add_events(table, now_ms)
            rows = add_log_columns(table, self._offset, now_ms)
            self._engine.apply_events(self._tombstones.remove_deleted(rows) if self._tombstones else rows, now_ms)
            return report.create_result(len(table), self._offset)

    def upsert_items(self, items: EventInput, **read_options: Any) -> ImportResult:
        """Set attributes, as `Client.upsert_items` does."""
        tables = _read_item_tables(items, ItemReadOptions(**read_options), report := ReadReport())
        offset = self._apply_records(RecordType.ATTRIBUTE, map(create_attribute_rows, tables))
        return report.create_result(sum(map(len, tables)), offset)

    def get_item(self, item_id: Id) -> Item:
        return self._item_records.get_item(validate_id(format_id(item_id), "item_id"))

    def hide_items(self, item_ids: Id | Iterable[Id]) -> Acknowledgement:
        return self._set_hidden(item_ids, is_hidden=True)

    def unhide_items(self, item_ids: Id | Iterable[Id]) -> Acknowledgement:
        return self._set_hidden(item_ids, is_hidden=False)

    def list_hidden_items(self) -> list[str]:
        return self._item_records.list_hidden_items()

    def delete_users(self, user_ids: Id | Iterable[Id]) -> Acknowledgement:
        """Remove the users from all results. Only their events with a later timestamp, or with none, count again."""
        ids = [validate_id(user_id, "user_ids", row) for row, user_id in enumerate(format_directive_ids(user_ids))]
        with self._write_lock:
            if ids:
                self._offset += 1
                self._last_deletion_ms = max(self._last_deletion_ms, _read_time_ms(self._clock))
                self._tombstones = self._tombstones or Tombstones(generate_hash_key())
                deletions = create_deletions(ids, self._tombstones.hash_key)
                deletions = add_future_events(deletions, self._future_events.pop_events(ids), self._tombstones.hash_key)
                for name, value in (("offset", self._offset), ("acknowledged_at", self._last_deletion_ms)):
                    deletions = deletions.append_column(name, pa.repeat(value, len(ids)))
                self._tombstones.add_deletions(deletions)
                self._engine.apply_deletions(deletions.select(DELETION_SCHEMA.names), self._last_deletion_ms)
            return Acknowledgement(len(ids), self._offset)

    def _parse_options(self, count: int | None, options: Mapping[str, Any]) -> dict[str, Any]:
        return parse_options(format_options(count, options), self._scenarios)

    def _set_hidden(self, item_ids: Id | Iterable[Id], is_hidden: bool) -> Acknowledgement:
        ids = [validate_id(item_id, "item_ids", row) for row, item_id in enumerate(format_directive_ids(item_ids))]
        hides = pa.table([ids, pa.repeat(is_hidden, len(ids)), pa.repeat(0, len(ids))], schema=HIDE_SCHEMA)
        return Acknowledgement(len(ids), self._apply_records(RecordType.HIDE, [hides]))

    def _apply_records(self, record_type: RecordType, tables: Iterable[pa.Table]) -> int:
        """Return the offset."""
        apply_rows = self._engine.apply_hides if record_type == RecordType.HIDE else self._engine.apply_attributes
        with self._write_lock:
            for rows in filter(len, tables):
                self._item_records.add_rows(record_type, rows)
                self._offset += 1
                for start in range(0, len(rows), _MAX_APPLIED_ROWS):
                    apply_rows(rows.slice(start, _MAX_APPLIED_ROWS))
            return self._offset

    def _load_impressions(self, impressions: pa.Table) -> None:
        self._fitted_impressions, now_ms = impressions, _read_time_ms(self._clock)
        if impressions:
            self._engine.apply_events(add_log_columns(impressions, self._offset, impressions["timestamp"]), now_ms)

    def _split_users(self, user_ids: Iterable[Id] | None, chunk_size: int) -> Iterator[list[str]]:
        users = range(self.manifest.user_count) if user_ids is None else format_ids(user_ids)
        for start in range(0, len(users), chunk_size):
            chunk = users[start : start + chunk_size]
            if ids := self._engine.read_user_ids(chunk) if isinstance(chunk, range) else chunk:
                yield ids

    def _lacks_records(self, fields: Mapping[str, Any]) -> bool:
        with self._request_lock:  # The check has scratch arrays.
            return self._completeness.lacks_records(Request(**fields))

    def _answer(self, requests: Sequence[Request]) -> list[Recommendations]:
        return [_DECODER.decode(body) for body in self._engine.recommend(requests, _read_time_ms(self._clock))]
