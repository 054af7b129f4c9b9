"""A FaultyEncoder that counts the calls of `fit`, and fails a given number of them."""

import os
from pathlib import Path

from tests.support.faulty_encoder import FaultyEncoder


class CountingEncoder(FaultyEncoder):
    @classmethod
    def fit(cls, records, seed):
        directory = Path(os.environ["FAULT_DIRECTORY"])
        with (directory / "fit-count").open("ab") as file:  # Its size is the count.
            file.write(b".")
            fit_count = file.tell()
        encoder, failure_path = super().fit(records, seed), directory / "failure-count"
        if failure_path.exists() and fit_count <= int(failure_path.read_text()):
            raise RuntimeError(f"injected failure at {fit_count=}")
        return encoder
