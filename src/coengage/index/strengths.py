"""The strength of a user's engagement with an item, `log1p(summed weights / unit)`, as a logarithmic 8-bit level."""

import math

import numpy as np

from coengage.jit.intrinsics import compile_inline

LEVELS_PER_OCTAVE = 12
UNIT_LEVEL = 200  # The level of a strength of 1.
# Level 0 means no engagement. The others span strengths from 0.00001 to 24, which is a weight of 10^10.
STRENGTHS = np.exp2((np.arange(256) - UNIT_LEVEL) / LEVELS_PER_OCTAVE) * (np.arange(256) > 0)


@compile_inline
def quantize_strength(strength: float) -> int:
    return int(min(max(math.log2(strength) * LEVELS_PER_OCTAVE + UNIT_LEVEL + 0.5, 1.0), 255.0))
