"""Exact vectorized arithmetic on 128-bit integers, which NumPy lacks."""

from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from ruthven._arrow import wrap_values

Words = NDArray[np.uint64]
Indices = NDArray[np.int64]

NARROW_PRECISION = 38
WIDE_PRECISION = 76

# The margin covers the rounding error of the floating-point bound.
_MARGIN = 0.999
_NARROW_LIMIT = _MARGIN * 10.0**NARROW_PRECISION
_WORD_LIMIT = _MARGIN * 2.0**63
_HALF_BITS = np.uint64(32)
_HALF_MASK = np.uint64(2**32 - 1)
_ONE = np.uint64(1)


class Int128Array(NamedTuple):
    """Integers modulo 2^128, with an approximation of each absolute value that detects overflow."""

    low: Words
    high: Words
    magnitude: NDArray[np.float64]

    @classmethod
    def from_zigzag(cls, low: Words, high: Words | None = None) -> Self:
        sign = np.negative(low & _ONE)
        half = low >> _ONE
        if high is None:
            half ^= sign
            return cls(half, sign, np.abs(half.view(np.int64).astype(np.float64)))
        magnitude = high.astype(np.float64) * 2.0**63 + low.astype(np.float64)
        return cls((half | (high << np.uint64(63))) ^ sign, (high >> _ONE) ^ sign, magnitude)

    def to_objects(self) -> NDArray[np.object_]:
        return np.asarray(self.high.view(np.int64).astype(object) * 2**64 + self.low.astype(object))


class FactorTable:
    """Integers of any size that rows select by index."""

    def __init__(self, values: Sequence[int] | NDArray[np.object_]) -> None:
        self.exact = np.array(values, dtype=object)
        self.low = (self.exact & (2**64 - 1)).astype(np.uint64)
        self.high = (self.exact >> 64 & (2**64 - 1)).astype(np.uint64)
        self.magnitude = np.abs(self.exact.astype(np.float64))


class Product(NamedTuple):
    """``values * table[indices]``, elementwise."""

    values: Int128Array
    table: FactorTable
    indices: Indices

    def estimate_magnitudes(self) -> NDArray[np.float64]:
        return self.values.magnitude * self.table.magnitude.take(self.indices)

    def compute_low_words(self) -> Words:
        return self.values.low * self.table.low.take(self.indices)

    def compute_both_words(self) -> tuple[Words, Words]:
        left, right = self.values.low, self.table.low.take(self.indices)
        left_lower, left_upper = left & _HALF_MASK, left >> _HALF_BITS
        right_lower, right_upper = right & _HALF_MASK, right >> _HALF_BITS
        first = left_upper * right_lower + ((left_lower * right_lower) >> _HALF_BITS)
        second = left_lower * right_upper + (first & _HALF_MASK)
        carry = left_upper * right_upper + (first >> _HALF_BITS) + (second >> _HALF_BITS)
        return left * right, carry + left * self.table.high.take(self.indices) + self.values.high * right

    def compute_objects(self) -> NDArray[np.object_]:
        return np.asarray(self.values.to_objects() * self.table.exact[self.indices])


class DecimalColumn:
    """The buffer of an Arrow column. It keeps ``precision`` while every value is certain to fit, else 38 or 76.

    A column with a value of more than 76 digits, which no Arrow decimal holds, becomes text.
    """

    def __init__(self, row_count: int, precision: int, scale: int) -> None:
        self._precision = precision if scale <= precision else NARROW_PRECISION
        self.scale = scale
        self._is_wide = scale > NARROW_PRECISION
        self._words: Words = np.empty((row_count, 4 if self._is_wide else 2), np.uint64)
        self._oversized_values: dict[int, int] = {}

    def store_sums(self, rows: slice, products: Sequence[Product]) -> None:
        """Sets the unscaled values of ``rows`` to the elementwise sum of ``products``."""
        first, *others = products
        bound = sum(map(Product.estimate_magnitudes, others), first.estimate_magnitudes()).max()
        if bound >= _MARGIN * 10.0**self._precision:
            self._precision = NARROW_PRECISION
        if bound >= _NARROW_LIMIT:
            self._widen_words()
            values = sum(map(Product.compute_objects, others), first.compute_objects())
            for index in np.flatnonzero(np.abs(values) >= 10**WIDE_PRECISION):
                self._oversized_values[rows.start + index], values[index] = values[index], 0
            self._words[rows] = _split_words(values)
            return
        if bound < _WORD_LIMIT:
            low = sum(map(Product.compute_low_words, others), first.compute_low_words())
            high = _extend_signs(low)
        else:
            low, high = first.compute_both_words()
            for term_low, term_high in map(Product.compute_both_words, others):
                low += term_low
                high += term_high + (low < term_low)
        self._words[rows, 0] = low
        self._words[rows, 1] = high
        if self._is_wide:
            self._words[rows, 2:] = _extend_signs(high)[:, np.newaxis]

    def to_array(self, is_valid: NDArray[np.bool_] | None = None) -> pa.Array:
        if self._oversized_values:
            texts = list(map(self._format_value, range(len(self._words))))
            return pa.array(texts, pa.string(), mask=None if is_valid is None else ~is_valid)
        if self._is_wide:
            return wrap_values(pa.decimal256(WIDE_PRECISION, self.scale), self._words, is_valid)
        return wrap_values(pa.decimal128(self._precision, self.scale), self._words, is_valid)

    def _format_value(self, row: int) -> str:
        value = self._oversized_values.get(row) or int.from_bytes(self._words[row].tobytes(), "little", signed=True)
        return format(Decimal(f"{value}e-{self.scale}"), "f")

    def _widen_words(self) -> None:
        if not self._is_wide:
            self._is_wide = True
            signs = _extend_signs(self._words[:, 1])
            self._words = np.column_stack([self._words, signs, signs])


def _extend_signs(words: Words) -> Words:
    return (words.view(np.int64) >> 63).view(np.uint64)


def _split_words(values: Iterable[int]) -> Words:
    data = b"".join(value.to_bytes(32, "little", signed=True) for value in values)
    return np.frombuffer(data, np.uint64).reshape(-1, 4)
