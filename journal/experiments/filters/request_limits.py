"""Runs benchmarks.filters with attributes and requests at the documented limits. It takes the same options."""

import random

from benchmarks import filters

NARROW_NAMES = [f"flag{number}" for number in range(30)]
filters.ATTRIBUTES = dict.fromkeys(NARROW_NAMES, (40, 1, 1, 1)) | {"word": (50_000, 1, 256, 256)}
parse_options, sample_values = filters.parse_options, filters.sample_values


def sample_ids(count):
    return [b"%d" % number for number in random.sample(range(100_000), count)]


def parse_with_items(options, scenarios):
    lists = {name: options.pop(name) for name in ("seed_items", "exclude_items") if name in options}
    return parse_options(options, scenarios) | lists


def create_long_lists():
    return {"seed_items": sample_ids(256), "exclude_items": sample_ids(4096)}


filters.parse_options = parse_with_items
filters.STYLES = {
    "plain": dict,
    "long item lists": create_long_lists,
    "those, and 1 per flag": lambda: create_long_lists() | {"max_per_value": {"flag0": 1}},
    "1 per value of 30 flags": lambda: {"max_per_value": dict.fromkeys(NARROW_NAMES, 1)},
    "no 8 values of 30 flags": lambda: {"exclude_filter": {n: sample_values(n, 8)[n] for n in NARROW_NAMES}},
    "8 values of 30 flags": lambda: {"filter": {n: sample_values(n, 8)[n] for n in NARROW_NAMES}},
    "256 words": lambda: {"filter": sample_values("word", 256)},
    "no 256 words": lambda: {"exclude_filter": sample_values("word", 256)},
    "1 per word": lambda: {"max_per_value": {"word": 1}},
    "900 per word, count=1000": lambda: {"max_per_value": {"word": 900}, "count": 1000},
}
filters.main(default_map={"names": list(filters.ATTRIBUTES), "styles": list(filters.STYLES)})
