"""Kernels don't check bounds, so tuning validates the files that it serves."""

import pytest

from coengage.build.local_build import build_locally
from coengage.build.tuning import trials
from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.index.encoders import encode_common
from tests.support.graph_reference import create_topic_events


def test_malformed_trial_files_fail_the_build(tmp_path, monkeypatch):
    def encode_malformed_common(**fields):
        arrays = encode_common(**fields)
        return {**arrays, "popular_weights": arrays["popular_weights"] + 2}

    monkeypatch.setattr(trials, "encode_common", encode_malformed_common)
    with pytest.raises(CoengageError, match="build trial is malformed"):
        build_locally(create_topic_events(4000, 1000, 60_000), Config(), tmp_path)
