"""Conversion of the timestamp spellings that exports use to Unix milliseconds. Times without an offset are UTC."""

import calendar
import contextlib
import re
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidEventError, describe_option
from coengage.events.invalid_rows import reject_rows
from coengage.events.python_values import EXACT_FLOAT_LIMITS
from coengage.events.schema import MAX_UNIX_NUMBER

Times = NDArray[np.float64]  # Unix milliseconds; NaN where a value can't be parsed.

NANOSECONDS_PER_UNIT = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
MIN_UNIX_TIME = 10**8  # A smaller number is in milliseconds.
# By digit count, the unit that puts a number between the years 1973 and 5138.
INFERRED_UNITS = np.array([10**6] * 9 + [10**9] * 3 + [10**6] * 3 + [10**3] * 3 + [1] * 2)
IMPLAUSIBLE_DIGIT_COUNTS = (11, 14, 17)  # Of the times after 2286.
# Of the times from 1973 to 2001. As likely, they are other times in the unit of their column's other numbers.
UNCERTAIN_DIGIT_COUNTS = (9, 12, 15, 18)
POWERS_OF_TEN = 10 ** np.arange(19)
SPREADSHEET_EPOCH_DAY = 25569  # The serial number of 1970-01-01.
MONTH_NAMES = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
# By digit count.
CALENDAR_FORMATS = {8: "%Y%m%d", 10: "%Y%m%d%H", 12: "%Y%m%d%H%M", 14: "%Y%m%d%H%M%S", 17: "%Y%m%d%H%M%S%f"}
CALENDAR_PATTERN = r"^(19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])"
UNAMBIGUOUS_MILLISECONDS = range(10**12, 10**13)  # The years 2001 to 2286.
# The years 2000 to 2100 in the 100 ns ticks of Windows and .NET. As nanoseconds, they are 1974 and 1990.
TICK_RANGES = ((1.259e17, 1.575e17), (6.308e17, 6.624e17))
NUMBER_PATTERN = r"^-?\d+(\.\d*)?([eE][+-]?\d{1,3})?$"
ROUNDED_NUMBER_PATTERN = r"^\d(\.\d{1,5})?E\+\d+$"  # As spreadsheets abbreviate a long number.
# Small numbers that may be dates: a spreadsheet's serial number, 202403 and 15032024.
DATE_NUMBER_PATTERN = r"^([345]\d{4}([.,]\d+)?|20[0-3]\d(0[1-9]|1[0-2])|[0-3]?\d[0-3]\d20[0-3]\d)$"
DATE_TIME_PATTERN = (
    r"(?i)^(?P<date>[^:]*?\d)(?:(?:[T:]|,? +)(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)"
    r"(?::(?P<second>[0-5]\d|60)(?:[.,](?P<fraction>\d{1,3})\d*)?)?\pZ?(?P<meridiem>[AP]M)?"
    r" ?(?:Z(?:\[[\w/]+\])?|UTC|GMT)?(?:(?P<offset>[+-](?:[01]\d|2[0-3])(?::?[0-5]\d)?)"
    r"(?: ?\[.+\]| \(.+\)| (?:[a-z][\w/]{2,}|[+-]\d+)(?: m=\S+)?)?)?"  # The zone names of Java, JavaScript and Go.
    r"(?P<year> \d{4})?)?$"
)
FORMAT_ADVICE = f"or set {describe_option('timestamp_format')}, such as"


def reject_ambiguous(values: pa.Array, is_ambiguous: NDArray[np.bool_], cause: str, example: str) -> None:
    """Raise an error that `skip_invalid_rows` doesn't skip, because the rows are valid in some format."""
    if is_ambiguous.any():
        row = int(is_ambiguous.argmax())
        cause = f"{values[row].as_py()!r:.100} {cause}; use RFC 3339"
        raise InvalidEventError(row, "timestamp", cause, f"{FORMAT_ADVICE} {example}")


def match_pattern(texts: pa.Array, pattern: str) -> NDArray[np.bool_]:
    return pc.match_substring_regex(texts, pattern).fill_null(False).to_numpy(zero_copy_only=False)


def map_distinct(texts: pa.Array, parse: Callable[[str], float]) -> Times:
    """Call `parse` once per distinct text. A null or a ValueError gives NaN."""
    encoded = texts.dictionary_encode()
    results = np.full(len(encoded.dictionary) + 1, np.nan)
    for index, text in enumerate(encoded.dictionary.to_pylist()):
        with contextlib.suppress(ValueError, OverflowError, re.error):
            results[index] = parse(text)
    return results[encoded.indices.fill_null(-1).to_numpy()]


def parse_with_format(values: pa.Array, timestamp_format: str) -> Times:
    def parse_text(text: str) -> float:
        time = datetime.strptime(re.sub(r"(?<=:\d\d[.,]\d{6})\d+", "", text), timestamp_format)  # %f has 6 digits.
        return calendar.timegm(time.utctimetuple()) * 1000 + time.microsecond // 1000

    times = map_distinct(texts := values.cast(pa.string()), parse_text)
    if (
        "%Z" in timestamp_format and "%z" not in timestamp_format
    ):  # strptime accepts the local zone's name, but ignores it.
        is_local = ~np.isnan(times) & ~match_pattern(texts, "(?i)UTC|GMT")
        reject_ambiguous(texts, is_local, "has a zone name, but no offset", "one with %z")
    return times


def parse_date(text: str, is_day_first: bool) -> float:
    """Parse a date such as 2024/03/15, 15.03.2024, 3/15/2024, "Fri, 15 Mar 2024" or "March 15, 2024"."""
    first, second, third = re.split(r"[-/., ]+", re.sub(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? ", "", text.lower()))
    if first.isdigit() and len(first) == 4:
        year, month, day = first, second, third
    elif second.isalpha() or (first.isdigit() and is_day_first):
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
    hours[(hours > 12) & (meridiem_hours == 0)] = np.nan
    hours = np.where(np.isnan(meridiem_hours), hours, hours % 12 + meridiem_hours)
    minutes += hours * 60 - map_distinct(parts["offset"], parse_offset_minutes)
    return (minutes * 60 + seconds) * 1000 + map_distinct(parts["fraction"], lambda text: int(text.ljust(3, "0")))


def convert_units(numbers: NDArray[Any], units: NDArray[np.int64]) -> Times:
    """`units` are in nanoseconds."""
    times = np.round(numbers * (units / 10**6))
    if (units < 10**6).any():  # Integer division, because float64 can't hold nanoseconds.
        times = np.where(units < 10**6, numbers // np.maximum(10**6 // units, 1).astype(np.uint32), times)
        times[numbers > MAX_UNIX_NUMBER] = np.nan
    return times


def parse_calendar_numbers(numbers: NDArray[Any]) -> tuple[NDArray[np.bool_], Times]:
    """Mark and parse the numbers of one length, such as 20240315 or 202403152020, if most of them start with a date."""
    is_calendar, times = np.zeros(len(numbers), bool), np.empty(len(numbers))
    smallest, largest = float(np.fmin.reduce(numbers)), float(np.fmax.reduce(numbers))
    for digit_count, calendar_format in CALENDAR_FORMATS.items():
        scale = 10 ** (digit_count - 8)
        if largest < 19_000_000 * scale or smallest >= 21_000_000 * scale:
            continue
        has_length = (numbers >= 10 ** (digit_count - 1)) & (numbers < 10**digit_count)
        integers = numbers[has_length].astype(np.int64)
        if integers.size and match_pattern(pa.array(integers).cast(pa.string()), CALENDAR_PATTERN).mean() > 0.5:
            if digit_count == 10:  # The Unix seconds of 2030 to 2036 look the same, and win once their year has come.
                is_future = has_length & (numbers > datetime.now(UTC).timestamp() + 366 * 86_400)
                reject_ambiguous(
                    pa.array(numbers), is_future, "may be a date with an hour", f"'{calendar_format}' or s"
                )
            else:
                times[has_length] = parse_with_format(pa.array(integers), calendar_format)
                is_calendar |= has_length
    return is_calendar, times


class TimestampParser:
    """Parses one input's chunks in order.

    The first chunk that tells day from month decides, and a date that contradicts it is an error.

    A number's digit count gives its unit. With `checks_units`, an implausible time is an error, and so are numbers in
    two units if any has one of UNCERTAIN_DIGIT_COUNTS. That suits only history: no live event is refused for its clock.
    """

    def __init__(self, timestamp_format: str | None = None, *, checks_units: bool = False) -> None:
        self._format, self._checks_units = timestamp_format, checks_units
        self._is_day_first: bool | None = None
        self._is_first_text = True
        self._has_date_numbers = self._has_absolute_times = False
        self._digit_counts: set[int] = set()  # Of the numbers so far whose unit was inferred.

    def parse(self, values: pa.Array) -> pa.Array:
        """Return Unix milliseconds or Arrow timestamps. Nulls stay null."""
        if pa.types.is_decimal(values.type):
            values = values.cast(pa.string())
        is_text = pa.types.is_string(values.type)
        is_number = pa.types.is_integer(values.type) or pa.types.is_floating(values.type)
        if not (is_text or is_number) or values.null_count == len(values):
            return values
        if pa.types.is_floating(values.type) and (bit_width := values.type.bit_width) < 64:
            is_rounded = np.abs(values.to_numpy(zero_copy_only=False)) >= EXACT_FLOAT_LIMITS[bit_width]
            if is_rounded.any():
                cause = f"a float of {bit_width} bits rounds a time; export integers or 64-bit floats"
                raise InvalidEventError(int(is_rounded.argmax()), "timestamp", cause)
        has_certain_units = self._digit_counts.isdisjoint(UNCERTAIN_DIGIT_COUNTS)
        if self._format is None and values.type == pa.int64() and not values.null_count and has_certain_units:
            numbers = values.to_numpy()
            if all(int(numbers[index]) in UNAMBIGUOUS_MILLISECONDS for index in (numbers.argmin(), numbers.argmax())):
                self._digit_counts.add(13)
                return values
        if self._format and self._format not in ("excel", *NANOSECONDS_PER_UNIT):
            times = parse_with_format(values, self._format)
        else:
            times = self._parse_texts(values) if is_text else self._parse_numbers(values)
        if is_text and not self._format:
            self._reject_date_numbers(values, times)
        is_null = values.is_null(nan_is_null=True).to_numpy(zero_copy_only=False)
        cause = f"expected the format {self._format!r}" if self._format else "expected a date or a Unix time"
        is_invalid = ~(is_null | (np.abs(times) < 2**53))
        reject_rows(is_invalid, "timestamp", cause, values, "use RFC 3339", f"{FORMAT_ADVICE} '%d/%m/%y %H:%M'")
        return pa.array(np.where(is_null, 0, times).astype(np.int64), mask=is_null)

    @np.errstate(invalid="ignore", over="ignore")  # `parse` reports infinite values.
    def _parse_numbers(self, values: pa.Array) -> Times:
        numbers = values.fill_null(0).to_numpy()
        if self._format == "excel":
            return np.round((numbers.astype(np.float64) - SPREADSHEET_EPOCH_DAY) * 86_400_000)
        if self._format:
            return convert_units(numbers, np.array(NANOSECONDS_PER_UNIT[self._format]))
        for start, end in TICK_RANGES:
            reject_ambiguous(values, (numbers >= start) & (numbers < end), "may be .NET or Windows ticks", "ns")
        is_calendar, calendar_times = parse_calendar_numbers(numbers)
        digit_counts = np.searchsorted(POWERS_OF_TEN, numbers, side="right")  # 0 for a negative number.
        if self._checks_units:
            self._check_units(values, digit_counts, ~is_calendar & (numbers != 0) & (numbers <= MAX_UNIX_NUMBER))
        return np.where(is_calendar, calendar_times, convert_units(numbers, INFERRED_UNITS[digit_counts]))

    def _check_units(self, values: pa.Array, digit_counts: NDArray[np.int64], is_unix_time: NDArray[np.bool_]) -> None:
        for digit_count in pc.unique(digit_counts[is_unix_time]).to_pylist():
            self._digit_counts.add(digit_count)
            has_several_units = len(set(INFERRED_UNITS[list(self._digit_counts)])) > 1
            if digit_count in IMPLAUSIBLE_DIGIT_COUNTS:
                cause = "is between the years 1973 and 2286 in no unit"
            elif has_several_units and not self._digit_counts.isdisjoint(UNCERTAIN_DIGIT_COUNTS):
                cause = "suggests another unit than the numbers before it"
            else:
                continue
            reject_ambiguous(values, is_unix_time & (digit_counts == digit_count), cause, "s or ms")

    def _reject_date_numbers(self, texts: pa.Array, times: Times) -> None:
        """A small number that may be a date is a relative time only among other relative times."""
        is_date_number = (times > 0) & (times < MIN_UNIX_TIME)
        is_date_number[is_date_number] = match_pattern(texts.filter(is_date_number), DATE_NUMBER_PATTERN)
        cause, example = "may be a spreadsheet serial number or a date", "excel, '%d%m%Y', s or ms"
        is_absolute = times >= MIN_UNIX_TIME
        self._has_absolute_times |= bool(is_absolute.any())
        if self._has_absolute_times or (self._is_first_text and is_date_number.sum() == len(texts) - texts.null_count):
            reject_ambiguous(texts, is_date_number, cause, example)
        if self._has_date_numbers:
            reject_ambiguous(texts, is_absolute, f"follows a number that {cause}", example)
        self._has_date_numbers |= bool(is_date_number.any())
        self._is_first_text = False

    def _parse_texts(self, texts: pa.Array) -> Times:
        # Arrow's casts are ten times faster than the patterns, but need one spelling in the whole chunk.
        for arrow_type in (pa.int64(), pa.timestamp("us", "UTC"), pa.timestamp("us")):
            with contextlib.suppress(pa.ArrowInvalid):
                texts[:16].cast(arrow_type)  # A failing cast is slow, so try a sample first.
                numbers = texts.cast(arrow_type).cast(pa.int64()).fill_null(0)
                return self._parse_numbers(numbers) if arrow_type == pa.int64() else numbers.to_numpy() // 1000.0
        texts = pc.replace_substring_regex(texts, r"^(\d{4,}),(\d+)$", r"\1.\2")  # A decimal comma.
        if not self._format:
            is_rounded = match_pattern(texts, ROUNDED_NUMBER_PATTERN)
            reject_ambiguous(texts, is_rounded, "is in scientific notation, and may be rounded", "s or ms")
        # float64 rounds nanoseconds by up to 1,024, so each moves to the middle of its millisecond.
        texts = pc.replace_substring_regex(texts, r"^(\d{12,13})\d{6}$", r"\1500000")
        is_number = match_pattern(texts, NUMBER_PATTERN)
        return np.where(
            is_number,
            self._parse_numbers(pc.if_else(is_number, texts, None).cast(pa.float64())),
            self._parse_dates(pc.if_else(is_number, None, texts)),
        )

    def _parse_dates(self, texts: pa.Array) -> Times:
        matches = pc.extract_regex(pc.ascii_trim_whitespace(texts), DATE_TIME_PATTERN)
        parts = dict(zip(matches.type.names, matches.flatten(), strict=True))
        parts["date"] = pc.binary_join_element_wise(parts["date"], parts["year"], "")
        day_first = map_distinct(parts["date"], lambda text: parse_date(text, is_day_first=True))
        month_first = map_distinct(parts["date"], lambda text: parse_date(text, is_day_first=False))
        is_dotted = match_pattern(parts["date"], r"\.")  # These have the day first.
        has_one_order = np.isnan(day_first) != np.isnan(month_first)
        example = "'%d/%m/%Y' or '%m/%d/%Y %H:%M:%S'"
        if self._is_day_first is None:
            is_decisive = has_one_order & ~is_dotted
            is_ambiguous = (np.abs(day_first - month_first) > 0) & ~is_dotted
            if is_decisive.any():
                self._is_day_first = bool(np.isnan(month_first[is_decisive.argmax()]))
            else:
                cause = "is ambiguous: the day or the month may be first"
                reject_ambiguous(texts, is_ambiguous, cause, example)
        dates = np.where(is_dotted | bool(self._is_day_first), day_first, month_first)
        reject_ambiguous(texts, has_one_order & np.isnan(dates), "contradicts the order of day and month", example)
        return dates + parse_times_of_day(parts)
