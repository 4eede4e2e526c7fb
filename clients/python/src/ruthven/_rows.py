"""Decodes a chunk of rows without a Python loop."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ruthven._int128 import Indices, Int128Array, Words
from ruthven.errors import CorruptCutError

_WORD_BYTES = 8
_MASKS = np.array([2 ** (8 * length) - 1 for length in range(_WORD_BYTES + 1)], dtype=np.uint64)


class Rows(NamedTuple):
    account_ids: NDArray[np.int32]
    instrument_ids: Indices
    quantities: Int128Array
    cash_mantissas: Int128Array
    cash_exponents: Indices


def decode_rows(chunk: memoryview, row_count: int) -> Rows:
    """Decodes the descriptors and fields that follow a chunk's prefix."""
    descriptors = np.frombuffer(chunk, "<u2", row_count)
    first_rows = np.flatnonzero(descriptors >= 1 << 15)
    delta_lengths = ((descriptors & 3) + 1).astype(np.int64)
    quantity_lengths = ((descriptors >> 2) & 15).astype(np.int64)
    cash_lengths = ((descriptors >> 6) & 31).astype(np.int64)
    offsets = delta_lengths + quantity_lengths + cash_lengths
    offsets[first_rows] += 4
    offsets[0] += descriptors.nbytes
    np.cumsum(offsets, out=offsets)
    if offsets[-1] != len(chunk) or descriptors[0] < 1 << 15:
        raise CorruptCutError("the descriptors of a chunk do not start an account, or do not add up to its length")

    # Element i is the unaligned word at byte offset i.
    padded = b"".join([chunk, bytes(2 * _WORD_BYTES)])
    words: Words = np.ndarray(len(chunk) + _WORD_BYTES + 1, "<u8", padded, strides=1)

    def load_fields(field_offsets: Indices, lengths: Indices | int) -> Words:
        fields: Words = words[field_offsets]
        fields &= _MASKS.take(lengths, mode="clip")
        return fields

    # The fields are read backwards from the end of each row.
    offsets -= cash_lengths
    has_wide_cash = cash_lengths.max() > _WORD_BYTES
    cash_highs = load_fields(offsets + _WORD_BYTES, cash_lengths - _WORD_BYTES) if has_wide_cash else None
    cash_mantissas = Int128Array.from_zigzag(load_fields(offsets, cash_lengths), cash_highs)
    offsets -= quantity_lengths
    quantities = Int128Array.from_zigzag(load_fields(offsets, quantity_lengths))
    offsets -= delta_lengths
    deltas = load_fields(offsets, delta_lengths).view(np.int64)
    account_ids = load_fields(offsets[first_rows] - 4, 4).astype(np.int32)

    # Subtracting the previous account's last instrument ID restarts the prefix sum.
    deltas[first_rows[1:]] -= np.add.reduceat(deltas, first_rows)[:-1]
    return Rows(
        account_ids=account_ids.repeat(np.diff(first_rows, append=row_count)),
        instrument_ids=np.cumsum(deltas, out=deltas),
        quantities=quantities,
        cash_mantissas=cash_mantissas,
        cash_exponents=((descriptors >> 11) & 15).astype(np.int64),
    )
