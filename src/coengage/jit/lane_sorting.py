"""A bitonic sort of int32 values."""

from coengage.jit.arrays import as_bytes, fill_array
from coengage.jit.intrinsics import compile_helper
from coengage.jit.types import Array, Int32
from coengage.jit.vectors import (
    LANE_COUNT,
    load_vector,
    order_vectors,
    reverse_lanes,
    sort_bitonic_lanes,
    sort_lanes,
    store_vector,
)


@compile_helper
def sort_descending(values: Array[Int32], length: int) -> None:
    """Sort positive values, which are padded with zeros to a power of two."""
    padded_length = LANE_COUNT
    while padded_length < length:
        padded_length *= 2
    fill_array(as_bytes(values[length:padded_length]), 0)
    for index in range(0, padded_length, LANE_COUNT):
        store_vector(values, index, sort_lanes(load_vector(values, index)))
    run_length = LANE_COUNT
    while run_length < padded_length:
        for pair in range(0, padded_length >> 1, LANE_COUNT):
            left = pair + (pair & -run_length)
            right = left ^ (2 * run_length - LANE_COUNT)
            larger, smaller = order_vectors(load_vector(values, left), reverse_lanes(load_vector(values, right)))
            store_vector(values, left, larger)
            store_vector(values, right, reverse_lanes(smaller))
        distance = run_length >> 1
        while distance >= LANE_COUNT:
            for pair in range(0, padded_length >> 1, LANE_COUNT):
                left = pair + (pair & -distance)
                larger, smaller = order_vectors(load_vector(values, left), load_vector(values, left + distance))
                store_vector(values, left, larger)
                store_vector(values, left + distance, smaller)
            distance >>= 1
        for index in range(0, padded_length, LANE_COUNT):
            store_vector(values, index, sort_bitonic_lanes(load_vector(values, index)))
        run_length *= 2
