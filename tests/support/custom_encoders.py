"""Encoders as users would write them."""

import multiprocessing
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from coengage.model.encoder import NeighborEncoder


@dataclass
class SuffixEncoder:
    """Embeds a node by whether its ID ends with `options["suffix"]`, and counts its versions."""

    suffix: str
    version: int

    @classmethod
    def fit(cls, records, seed, options, previous):
        return cls(options["suffix"], previous.version + 1 if previous else 1)

    def encode(self, nodes):
        return np.eye(2, dtype=np.float32)[np.array(pc.ends_with(nodes.ids, self.suffix), int)]

    def to_arrays(self):
        return {"version": np.array([self.version])}

    @classmethod
    def from_arrays(cls, arrays, options):
        return cls(options["suffix"], int(arrays["version"][0]))


class SlowForkingEncoder(NeighborEncoder):
    """Appends a line to `options["log"]` for each call of `fit`."""

    @classmethod
    def fit(cls, records, seed, options, previous):
        with Path(options["log"]).open("a") as file:
            print("first" if previous is None else "continued", file=file)
        for _ in range(3):
            with multiprocessing.get_context("fork").Pool(2) as pool:
                assert pool.map(len, [records.nodes]) == [5]
                pool.apply_async(time.sleep, [60])  # The pool stops a busy process with SIGTERM.
                time.sleep(0 if previous else options["seconds"] / 3)
        return super().fit(records, seed, previous)
