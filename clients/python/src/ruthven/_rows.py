"""Decodes a chunk of rows without a Python loop."""

from typing import NamedTuple

import numpy as np

from ruthven._int128 import Indices, Int128Array, Words
from ruthven.errors import CorruptCutError

_WORD_BYTES = 8
_MASKS = np.array([2 ** (8 * length) - 1 for length in range(_WORD_BYTES + 1)], dtype=np.uint64)


class Rows(NamedTuple):
    account_ids: Indices
    instrument_ids: Indices
    quantities: Int128Array
    cash_mantissas: Int128Array
    cash_exponents: Indices


def decode_rows(chunk: memoryview, row_count: int) -> Rows:
    """Decodes the descriptors and fields that follow a chunk's prefix."""
    descriptors = np.frombuffer(chunk, "<u2", row_count).astype(np.int64)
    starts_account = descriptors >> 15
    delta_lengths = (descriptors & 3) + 1
    quantity_lengths = (descriptors >> 2) & 15
    cash_lengths = (descriptors >> 6) & 31
    row_lengths = 4 * starts_account + delta_lengths + quantity_lengths + cash_lengths
    if 2 * row_count + row_lengths.sum() != len(chunk):
        raise CorruptCutError("the descriptors of a chunk do not add up to its length")
    cash_offsets = 2 * row_count + np.cumsum(row_lengths) - cash_lengths
    quantity_offsets = cash_offsets - quantity_lengths
    delta_offsets = quantity_offsets - delta_lengths

    # Element i is the unaligned word at byte offset i.
    padded = bytes(chunk) + bytes(2 * _WORD_BYTES)
    words: Words = np.ndarray(len(chunk) + _WORD_BYTES + 1, "<u8", padded, strides=1)

    def load_fields(offsets: Indices, lengths: Indices | int) -> Words:
        fields: Words = words[offsets] & _MASKS.take(lengths, mode="clip")
        return fields

    first_rows = np.flatnonzero(starts_account)
    account_indices = np.cumsum(starts_account) - 1
    deltas = load_fields(delta_offsets, delta_lengths).view(np.int64)
    delta_sums = np.cumsum(deltas)
    return Rows(
        account_ids=load_fields(delta_offsets[first_rows] - 4, 4).view(np.int64)[account_indices],
        instrument_ids=delta_sums - (delta_sums - deltas)[first_rows][account_indices],
        quantities=Int128Array.from_zigzag(
            load_fields(quantity_offsets, quantity_lengths), np.zeros(row_count, np.uint64)
        ),
        cash_mantissas=Int128Array.from_zigzag(
            load_fields(cash_offsets, cash_lengths), load_fields(cash_offsets + _WORD_BYTES, cash_lengths - _WORD_BYTES)
        ),
        cash_exponents=(descriptors >> 11) & 15,
    )
