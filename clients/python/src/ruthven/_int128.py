"""Exact vectorized arithmetic on 128-bit integers, which NumPy lacks."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from ruthven._reader import EXACT

Words = NDArray[np.uint64]
Indices = NDArray[np.int64]

NARROW_PRECISION = 38
WIDE_PRECISION = 76

# The margin covers the rounding error of the floating-point bound.
_NARROW_LIMIT = 0.999 * 10.0**NARROW_PRECISION
_WORD_LIMIT = 0.999 * 2.0**63
_HALF_BITS = np.uint64(32)
_HALF_MASK = np.uint64(2**32 - 1)
_ONE = np.uint64(1)


class Int128Array(NamedTuple):
    """Integers modulo 2^128, with an approximation of each absolute value that detects overflow."""

    low: Words
    high: Words
    magnitude: NDArray[np.float64]

    @classmethod
    def from_zigzag(cls, low: Words, high: Words) -> Self:
        sign = np.negative(low & _ONE)
        magnitude = high.astype(np.float64) * 2.0**63 + low.astype(np.float64)
        return cls(((low >> _ONE) | (high << np.uint64(63))) ^ sign, (high >> _ONE) ^ sign, magnitude)

    def to_objects(self) -> NDArray[np.object_]:
        return np.asarray(self.high.view(np.int64).astype(object) * 2**64 + self.low.astype(object))


class FactorTable:
    """Integers of any size that rows select by index."""

    def __init__(self, values: Sequence[int]) -> None:
        self.exact = np.array(values, dtype=object)
        self._low = (self.exact % 2**64).astype(np.uint64)
        self._high = (self.exact // 2**64 % 2**64).astype(np.uint64)
        self._magnitude = np.abs(self.exact).astype(np.float64)

    def select_factors(self, indices: Indices) -> Int128Array:
        return Int128Array(self._low[indices], self._high[indices], self._magnitude[indices])


class Product(NamedTuple):
    """``values * table[indices]``, elementwise."""

    values: Int128Array
    table: FactorTable
    indices: Indices


def sum_products(products: Sequence[Product], scale: int) -> pa.Array:
    """Returns the elementwise sum divided by 10^``scale``: as decimal128 if that is certain to fit, else decimal256."""
    pairs = [(values, table.select_factors(indices)) for values, table, indices in products]
    bound = np.sum([left.magnitude * right.magnitude for left, right in pairs], axis=0).max(initial=0)
    if scale <= NARROW_PRECISION and bound < _NARROW_LIMIT:
        words = np.column_stack(_sum_in_one_word(pairs) if bound < _WORD_LIMIT else _sum_in_two_words(pairs))
        return pa.Array.from_buffers(pa.decimal128(NARROW_PRECISION, scale), len(words), [None, pa.py_buffer(words)])
    totals = np.sum([values.to_objects() * table.exact[indices] for values, table, indices in products], axis=0)
    return pa.array([EXACT.scaleb(total, -scale) for total in totals], pa.decimal256(WIDE_PRECISION, scale))


def _sum_in_one_word(pairs: Sequence[tuple[Int128Array, Int128Array]]) -> tuple[Words, Words]:
    low = np.sum([left.low * right.low for left, right in pairs], axis=0)
    return low, np.negative(low >> np.uint64(63))


def _sum_in_two_words(pairs: Sequence[tuple[Int128Array, Int128Array]]) -> tuple[Words, Words]:
    low, high = _multiply_arrays(*pairs[0])
    for left, right in pairs[1:]:
        term_low, term_high = _multiply_arrays(left, right)
        low += term_low
        high += term_high + (low < term_low)
    return low, high


def _multiply_arrays(left: Int128Array, right: Int128Array) -> tuple[Words, Words]:
    left_lower, left_upper = left.low & _HALF_MASK, left.low >> _HALF_BITS
    right_lower, right_upper = right.low & _HALF_MASK, right.low >> _HALF_BITS
    first = left_upper * right_lower + ((left_lower * right_lower) >> _HALF_BITS)
    second = left_lower * right_upper + (first & _HALF_MASK)
    carry = left_upper * right_upper + (first >> _HALF_BITS) + (second >> _HALF_BITS)
    high = carry + left.low * right.high + left.high * right.low
    return left.low * right.low, high
