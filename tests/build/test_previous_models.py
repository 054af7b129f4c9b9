"""A build starts from the previous version's encoder and codebooks."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.tables import read_event_table
from tests.support.user_codes import read_user_codes

NOW_MS = 1_700_000_000_000
POPULATION = Population(10_000)
EVENTS = read_event_table(POPULATION.generate_chunk(0, NOW_MS)).sort_by("timestamp")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("builds")


@pytest.fixture(scope="module")
def first_build(directory):
    return run_build(directory, EVENTS)


def run_build(directory, events, previous=None, **settings):
    config = parse_config({"ranking": {"tune": False}, "build": settings})
    return build_locally(events, config, directory, thread_count=2, cut_time_ms=NOW_MS, previous=previous)


def reset_served_overlap(manifest):
    """Return `manifest` without the one value that describes the previous version."""
    return manifest.model_copy(update={"quality": replace(manifest.quality, served_overlap=1.0)})


def compute_purity(codes):
    """Return the share of users whose main topic is the most frequent one in their cluster."""
    counts = {code: np.zeros(POPULATION.topic_count) for code in codes.values()}
    for user, code in codes.items():
        counts[code][int(user) % POPULATION.topic_count] += 1
    return sum(map(max, counts.values())) / len(codes)


def test_users_keep_their_codes_after_one_percent_more_events(directory):
    previous = run_build(directory, EVENTS[: len(EVENTS) * 99 // 100])
    manifest = run_build(directory, EVENTS, previous)
    assert manifest.item_count > previous.item_count  # So the items' indexes have changed.
    previous_codes, codes = read_user_codes(directory, previous), read_user_codes(directory, manifest)
    assert np.mean([codes[user] == code for user, code in previous_codes.items()]) > 0.8


def test_rebuild_of_the_same_events_gives_the_same_files(directory, first_build):
    assert reset_served_overlap(run_build(directory, EVENTS, first_build)) == first_build


@pytest.mark.parametrize("event_count", [0, 1, 5000, len(EVENTS)])
def test_models_of_an_unrelated_log_do_not_lower_the_quality(directory, event_count):
    item_ids = EVENTS["item_id"].take(np.random.default_rng(0).permutation(len(EVENTS)))
    events = pa.table({name: EVENTS[name] for name in EVENTS.schema.names} | {"item_id": item_ids}, EVENTS.schema)
    manifest = run_build(directory, EVENTS, run_build(directory, events[:event_count]))
    # Without previous models, eight seeds give 0.81 to 0.89.
    assert compute_purity(read_user_codes(directory, manifest)) > 0.8


def test_graph_may_shrink(directory, first_build):
    manifest = run_build(directory, EVENTS[:20_000], first_build)
    assert manifest.models.first_level.size < first_build.models.first_level.size


def test_lost_models_and_those_of_other_settings_are_ignored(directory, first_build):
    previous = run_build(directory, EVENTS[100:])
    (directory / previous.models.encoder[0].name).unlink()
    assert reset_served_overlap(run_build(directory, EVENTS, previous)) == first_build
    assert reset_served_overlap(run_build(directory, EVENTS, run_build(directory, EVENTS, seed=1))) == first_build
