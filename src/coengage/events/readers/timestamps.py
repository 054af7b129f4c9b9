"""Conversion of the timestamp spellings that exports use to Unix milliseconds. Times without an offset are UTC."""

import calendar
import contextlib
import re
from collections.abc import Callable
from datetime import UTC, datetime
from typing import NoReturn

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidEventError
from coengage.events.read_options import describe_option

Times = NDArray[np.float64]  # Unix milliseconds; NaN where a value can't be parsed.

NANOSECONDS_PER_UNIT = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
# A number has the unit that puts it between the years 1973 and 5138. Smaller numbers are milliseconds, as in HTTP.
UNIT_THRESHOLDS = np.array([10**8, 10**11, 10**14, 10**17])
INFERRED_UNITS = np.array([NANOSECONDS_PER_UNIT[unit] for unit in ("ms", "s", "ms", "us", "ns")])
SPREADSHEET_EPOCH_DAY = 25569  # The serial number of 1970-01-01.
MONTH_NAMES = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
NUMBER_PATTERN = r"^-?\d+(\.\d*)?$"
DATE_TIME_PATTERN = (
    r"(?i)^(?P<date>[^:]*\d)(?:(?:T|,? +)(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)"
    r"(?::(?P<second>[0-5]\d|60)(?:[.,](?P<fraction>\d{1,3})\d*)?)? ?(?P<meridiem>[AP]M)?"
    r" ?(?:Z|UTC|GMT)?(?P<offset>[+-](?:[01]\d|2[0-3])(?::?[0-5]\d)?)?)?$"
)


def reject_value(values: pa.Array, is_invalid: NDArray[np.bool_], cause: str, example: str) -> NoReturn:
    index = int(is_invalid.argmax())
    advice = f"set {describe_option('timestamp_format')}, such as {example}"
    raise InvalidEventError(index, "timestamp", f"{values[index].as_py()!r:.100} {cause}; {advice}")


def map_distinct(texts: pa.Array, parse: Callable[[str], float]) -> Times:
    """Call `parse` once per distinct text. A null or a ValueError gives NaN."""
    encoded = texts.dictionary_encode()
    results = np.full(len(encoded.dictionary) + 1, np.nan)
    for index, text in enumerate(encoded.dictionary.to_pylist()):
        with contextlib.suppress(ValueError, OverflowError, re.error):
            results[index] = parse(text)
    return results[encoded.indices.fill_null(-1).to_numpy()]


def parse_with_format(text: str, timestamp_format: str) -> float:
    time = datetime.strptime(text, timestamp_format)
    return calendar.timegm(time.utctimetuple()) * 1000 + time.microsecond // 1000


def parse_date(text: str, is_day_first: bool) -> float:
    """Parse a date such as 2024/03/15, 15.03.2024, 3/15/2024, "Fri, 15 Mar 2024" or "March 15, 2024"."""
    first, second, third = re.split(r"[-/., ]+", re.sub(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? ", "", text.lower()))
    if first.isdigit() and len(first) == 4:
        year, month, day = first, second, third
    elif second.isalpha() or (first.isdigit() and (is_day_first or "." in text)):
        day, month, year = first, second, third
    else:
        month, day, year = first, second, third
    if len(year) != 4:
        raise ValueError(f"expected a four-digit year, got {year!r}")
    month_number = MONTH_NAMES.index(month[:3]) + 1 if month.isalpha() else int(month)
    return datetime(int(year), month_number, int(day), tzinfo=UTC).timestamp() * 1000


def parse_offset_minutes(text: str) -> float:
    digits = text[1:].replace(":", "").ljust(4, "0")
    return (int(digits[:2]) * 60 + int(digits[2:])) * (-1 if text.startswith("-") else 1)


def parse_times_of_day(parts: dict[str, pa.Array]) -> Times:
    hours, minutes, seconds = (
        map_distinct(parts[name], lambda text: int(text or 0)) for name in ("hour", "minute", "second")
    )
    meridiem_hours = map_distinct(parts["meridiem"], lambda text: 12 * ("AM", "PM").index(text.upper()))
    hours = np.where(np.isnan(meridiem_hours), hours, hours % 12 + meridiem_hours)
    minutes += hours * 60 - map_distinct(parts["offset"], parse_offset_minutes)
    return (minutes * 60 + seconds) * 1000 + map_distinct(parts["fraction"], lambda text: int(text.ljust(3, "0")))


class TimestampParser:
    """Parses one input's chunks in order. The first chunk that tells day from month decides for the later ones."""

    def __init__(self, timestamp_format: str | None) -> None:
        self._format = timestamp_format
        self._is_day_first: bool | None = None
        self._is_first_chunk = True

    def parse(self, values: pa.Array) -> pa.Array:
        """Return Unix milliseconds or Arrow timestamps. Nulls stay null."""
        is_text = pa.types.is_string(values.type)
        is_number = pa.types.is_integer(values.type) or pa.types.is_floating(values.type)
        if not (is_text or is_number) or values.null_count == len(values):
            return values
        if self._format is None and self._is_first_chunk:
            self._detect_calendar_numbers(values)
            self._is_first_chunk = False
        if self._format not in (None, "excel", *NANOSECONDS_PER_UNIT):
            times = map_distinct(values.cast(pa.string()), lambda text: parse_with_format(text, str(self._format)))
        else:
            times = self._parse_texts(values) if is_text else self._parse_numbers(values)
        is_null = values.is_null().to_numpy(zero_copy_only=False)
        is_invalid = ~(is_null | (np.abs(times) < 2**53))
        if is_invalid.any():
            cause = f"does not match the format {self._format!r}" if self._format else "is not a valid timestamp"
            reject_value(values, is_invalid, cause, "'%d/%m/%y %H:%M', if it has another format")
        return pa.array(np.where(is_null, 0, times).astype(np.int64), mask=is_null)

    def _detect_calendar_numbers(self, values: pa.Array) -> None:
        """Recognize numbers that are not Unix times: 20240315, 20240315102030 and spreadsheet serial numbers."""
        if not re.match(r"[1-5]\d{4}(\d{3}|\d{9})?(\.|$)", str(values.drop_null()[0])):
            return
        texts = values.cast(pa.string())
        date_pattern = r"(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d"
        if pc.all(pc.match_substring_regex(texts, rf"^{date_pattern}$")).as_py():
            self._format = "%Y%m%d"
        elif pc.all(pc.match_substring_regex(texts, rf"^{date_pattern}\d{{6}}$")).as_py():
            self._format = "%Y%m%d%H%M%S"
        elif values.type == pa.string() and pc.all(pc.match_substring_regex(texts, r"^[345]\d{4}(\.\d+)?$")).as_py():
            is_valid = values.is_valid().to_numpy(zero_copy_only=False)
            reject_value(values, is_valid, "may be a spreadsheet serial number", "excel, s or ms")

    def _parse_numbers(self, values: pa.Array) -> Times:
        numbers = values.fill_null(0).to_numpy()
        if self._format == "excel":
            return np.round((numbers.astype(np.float64) - SPREADSHEET_EPOCH_DAY) * 86_400_000)
        if self._format:
            units = np.array(NANOSECONDS_PER_UNIT[self._format])
        else:
            units = INFERRED_UNITS[np.searchsorted(UNIT_THRESHOLDS, numbers, side="right")]
        if (units >= 10**6).all():
            return np.round(numbers * (units / 10**6))
        # Integer division, because float64 can't hold nanoseconds.
        return np.where(units < 10**6, numbers // np.maximum(10**6 // units, 1), np.round(numbers * (units / 10**6)))

    def _parse_texts(self, texts: pa.Array) -> Times:
        # Arrow's casts are ten times faster than the patterns, but need one spelling in the whole chunk.
        for arrow_type in (pa.int64(), pa.timestamp("us", "UTC"), pa.timestamp("us")):
            with contextlib.suppress(pa.ArrowInvalid):
                texts[:16].cast(arrow_type)  # A failing cast is slow, so try a sample first.
                numbers = texts.cast(arrow_type).cast(pa.int64()).fill_null(0)
                return self._parse_numbers(numbers) if arrow_type == pa.int64() else numbers.to_numpy() // 1000.0
        is_number = pc.match_substring_regex(texts, NUMBER_PATTERN).fill_null(False)
        return np.where(
            is_number.to_numpy(zero_copy_only=False),
            self._parse_numbers(pc.if_else(is_number, texts, None).cast(pa.float64())),
            self._parse_dates(pc.if_else(is_number, None, texts)),
        )

    def _parse_dates(self, texts: pa.Array) -> Times:
        matches = pc.extract_regex(pc.ascii_trim_whitespace(texts), DATE_TIME_PATTERN)
        parts = dict(zip(matches.type.names, matches.flatten(), strict=True))
        day_first = map_distinct(parts["date"], lambda text: parse_date(text, is_day_first=True))
        month_first = map_distinct(parts["date"], lambda text: parse_date(text, is_day_first=False))
        if self._is_day_first is None:
            is_decisive = np.isnan(day_first) != np.isnan(month_first)
            is_ambiguous = np.abs(day_first - month_first) > 0
            if is_decisive.any():
                self._is_day_first = bool(np.isnan(month_first[is_decisive.argmax()]))
            elif is_ambiguous.any():
                cause = "is ambiguous: the day or the month may be first"
                reject_value(texts, is_ambiguous, cause, "'%d/%m/%Y' or '%m/%d/%Y %H:%M:%S'")
        return (day_first if self._is_day_first else month_first) + parse_times_of_day(parts)
