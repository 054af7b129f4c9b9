"""Functions of float32 arrays. Without AVX-512, NumPy vectorizes only `exp` and `log`, and the others take 10 ns."""

import math

import numpy as np
from numpy.typing import NDArray


def compute_exp2(exponents: NDArray[np.float32]) -> NDArray[np.float32]:
    """Overwrite `exponents`."""
    exponents *= math.log(2)
    return np.exp(exponents, out=exponents)


def compute_log1p(values: NDArray[np.float32]) -> NDArray[np.float32]:
    """Overwrite `values`."""
    sums = np.minimum(values, np.finfo(np.float32).max, out=values) + np.float32(1)
    values -= sums - np.float32(1)  # The rounding error of the sums.
    values /= sums
    values += np.log(sums, out=sums)
    return values


def compute_powers(values: NDArray[np.float32], exponent: float) -> NDArray[np.float32]:
    """`exponent` must be positive."""
    with np.errstate(divide="ignore"):
        logarithms = np.log(values)
    logarithms *= exponent
    return np.exp(logarithms, out=logarithms)
