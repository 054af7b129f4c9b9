"""A cast that keeps a kernel's arithmetic in 32 bits. mypy sees the `float` that a Float32 element is declared as."""

from collections.abc import Callable
from typing import Any

import numpy as np

to_float32: Callable[[Any], float] = np.float32  # type: ignore[assignment]
