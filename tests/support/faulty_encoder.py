"""An encoder through which a test delays or fails the builds of a running cluster."""

import errno
import os
import time
from pathlib import Path

from coengage.model.encoder import NeighborEncoder


class FaultyEncoder(NeighborEncoder):
    @classmethod
    def fit(cls, records, seed):
        directory = Path(os.environ["FAULT_DIRECTORY"])
        while (directory / "block").exists():
            (directory / "blocked").touch()
            time.sleep(0.05)
        if (directory / "fail").exists():
            raise OSError(errno.EIO, "injected write error")
        return super().fit(records, seed)
