"""Keeps the summaries of slices, which docs/sharding-formats.md defines, at a cost per change and not per row."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from ruthven._columns import Instruments
from ruthven._int128 import Indices, Words
from ruthven.receipts import SliceSummary

_MODULUS = 2**61 - 1
_MODULUS_WORD = np.uint64(_MODULUS)
_CASH_KEY_OFFSET = np.uint64(2**63)
_MEMBERSHIP_KEY_OFFSET = np.uint64(2**31)
_MAX_SCALE = 54


class SummaryTracker:
    """Starts from a cut's ``summaries`` of ``slices``, and its ``rows`` in key order."""

    def __init__(
        self,
        rows: pa.Table,
        instruments: Instruments,
        slices: range,
        slice_count: int,
        summaries: Sequence[SliceSummary],
    ) -> None:
        self._keys = _pack_keys(rows)
        self._slices, self._slice_count = slices, slice_count
        # The last entry stands for each instrument that the cut lacks. Its changes come with another reference hash.
        self._instrument_ids = instruments.ids
        self._quantity_scales = np.append(instruments.quantity_scales, 0)
        cash_scales = instruments.quantity_scales + instruments.price_scales + instruments.multipliers.scales
        self._cash_scales = np.append(cash_scales, 0)
        self.summaries = tuple(summaries)

    def add_changes(self, changes: pa.Table) -> None:
        """``changes`` are in log order, and belong to the tracked slices."""
        keys = _pack_keys(changes)
        indices = np.searchsorted(self._instrument_ids, changes["instrument_id"].to_numpy())
        quantities = _reduce_decimals(changes["quantity"].combine_chunks(), self._quantity_scales[indices])
        cash = _reduce_decimals(changes["cash"].combine_chunks(), self._cash_scales[indices])
        terms = _multiply(_hash_keys(keys), quantities) + _multiply(_hash_keys(keys + _CASH_KEY_OFFSET), cash)
        created, deleted = self._update_keys(keys, changes["removed"].to_numpy())
        row_counts = self._sum_slices(created, np.ones_like(created)) - self._sum_slices(deleted, np.ones_like(deleted))
        memberships = self._sum_membership(created) - self._sum_membership(deleted)
        self.summaries = tuple(
            SliceSummary(
                old.row_count + count, (old.row_digest + row) % _MODULUS, (old.membership_digest + member) % _MODULUS
            )
            for old, count, row, member in zip(
                self.summaries, row_counts, self._sum_slices(keys, terms), memberships, strict=True
            )
        )

    def _update_keys(self, keys: Words, is_removal: NDArray[np.bool_]) -> tuple[Words, Words]:
        """Returns the keys that now have a row and had none, and the reverse."""
        distinct, last_indices = np.unique(keys[::-1], return_index=True)
        exists = ~is_removal[::-1][last_indices]
        starts = np.searchsorted(self._keys, distinct)
        existed = np.searchsorted(self._keys, distinct, side="right") > starts
        created, deleted = distinct[exists & ~existed], distinct[existed & ~exists]
        if len(deleted):
            self._keys = np.delete(self._keys, starts[existed & ~exists])
        if len(created):
            self._keys = np.insert(self._keys, np.searchsorted(self._keys, created), created)
        return created, deleted

    def _sum_membership(self, keys: Words) -> NDArray[np.object_]:
        return self._sum_slices(keys, _hash_keys(keys + _MEMBERSHIP_KEY_OFFSET))

    def _sum_slices(self, keys: Words, terms: Words) -> NDArray[np.object_]:
        """Returns the exact sum of ``terms`` for each tracked slice."""
        indices = compute_slices(keys >> np.uint64(32), self._slice_count) - self._slices.start
        halves = np.zeros((2, len(self._slices)), np.uint64)
        np.add.at(halves[0], indices, terms >> np.uint64(32))
        np.add.at(halves[1], indices, terms & np.uint64(2**32 - 1))
        return np.asarray(halves[0].astype(object) * 2**32 + halves[1].astype(object))


def compute_slices(account_ids: Words, slice_count: int) -> Indices:
    return (_mix_bits(account_ids) & np.uint64(slice_count - 1)).astype(np.int64)


def _pack_keys(table: pa.Table) -> Words:
    account_ids, instrument_ids = (table[name].to_numpy().astype(np.uint64) for name in ("account_id", "instrument_id"))
    return np.asarray(account_ids << np.uint64(32) | instrument_ids)


def _mix_bits(values: Words) -> Words:
    values = (values ^ values >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> np.uint64(31)


def _hash_keys(keys: Words) -> Words:
    return (_mix_bits(keys) >> np.uint64(4)) + np.uint64(1)


def _reduce_decimals(decimals: pa.Array, scales: Indices) -> Words:
    """Returns the residues of the unscaled values at ``scales``. Rescaling is a modular multiplication."""
    word_count = decimals.type.byte_width // 8
    words = np.frombuffer(
        decimals.buffers()[1], np.uint64, len(decimals) * word_count, decimals.offset * word_count * 8
    )
    residues = np.zeros(len(decimals), np.uint64)
    for index in reversed(range(word_count)):
        word = words[index::word_count]
        # 2^64 is congruent to 8, so a negative top word is its unsigned reading minus 8.
        carry = (
            (word >> np.uint64(63)) * np.uint64(_MODULUS - 8)
            if index == word_count - 1
            else residues * np.uint64(8) % _MODULUS_WORD
        )
        residues = (carry + word % _MODULUS_WORD) % _MODULUS_WORD
    factors = np.array([pow(10, scale - decimals.type.scale, _MODULUS) for scale in range(_MAX_SCALE + 1)], np.uint64)
    return _multiply(residues, factors[scales])


def _multiply(left: Words, right: Words) -> Words:
    """Multiplies residues in halves of 31 bits, whose products fit a word. 2^61 is congruent to 1."""
    left_high, left_low = np.divmod(left, np.uint64(2**31))
    right_high, right_low = np.divmod(right, np.uint64(2**31))
    middle_high, middle_low = np.divmod(left_high * right_low + left_low * right_high, np.uint64(2**30))
    total = left_high * right_high * np.uint64(2) + middle_high + (middle_low << np.uint64(31)) + left_low * right_low
    return np.asarray(total % _MODULUS_WORD)
