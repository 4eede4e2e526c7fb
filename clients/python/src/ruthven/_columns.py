"""Decodes the accounts, instruments and marks of a cut one field at a time, for all entries at once."""

from collections.abc import Sequence
from decimal import Decimal
from typing import Literal, NamedTuple, Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ruthven._arrow import wrap_values
from ruthven._int128 import Indices, Int128Array, Words
from ruthven._reader import EXACT
from ruthven.errors import CorruptCutError
from ruthven.records import Account, Instrument

_MAX_SCALE = 18
_MAX_ATTRIBUTE_COUNT = 16
_FieldType = Literal["varint", "string"]


class Decimals(NamedTuple):
    unscaled: Indices
    scales: Indices

    def to_list(self) -> list[Decimal]:
        return list(map(EXACT.scaleb, self.unscaled.tolist(), (-self.scales).tolist()))


class Instruments(NamedTuple):
    ids: Indices
    symbols: pa.Array
    currencies: pa.Array
    multipliers: Decimals
    price_scales: Indices
    quantity_scales: Indices
    attributes: dict[str, pa.Array]

    @classmethod
    def from_entries(cls, data: bytes, entry_count: int, *, attribute_names: Sequence[str] | None = None) -> Self:
        layout: list[_FieldType] = ["varint", "string", "string", "varint", "varint", "varint", "varint"]
        reader = _ColumnReader(data, entry_count, layout, has_attributes=attribute_names is not None)
        return cls(
            ids=reader.read_integers(),
            symbols=reader.read_strings(),
            currencies=reader.read_strings(),
            multipliers=reader.read_decimals(),
            price_scales=reader.read_scales(),
            quantity_scales=reader.read_scales(),
            attributes=reader.read_attributes(attribute_names or ()),
        )

    def to_list(self) -> list[Instrument]:
        names = self.symbols.to_pylist(), self.currencies.to_pylist()
        scales = self.price_scales.tolist(), self.quantity_scales.tolist()
        return list(map(Instrument, self.ids.tolist(), *names, self.multipliers.to_list(), *scales))


class Accounts(NamedTuple):
    ids: Indices
    names: pa.Array
    desks: pa.Array
    attributes: dict[str, pa.Array]

    @classmethod
    def from_entries(cls, data: bytes, entry_count: int, *, attribute_names: Sequence[str] | None = None) -> Self:
        """Sorts the accounts, because those of several slices are interleaved."""
        reader = _ColumnReader(
            data, entry_count, ["varint", "string", "string"], has_attributes=attribute_names is not None
        )
        ids, names, desks = reader.read_integers(), reader.read_strings(), reader.read_strings()
        order = np.argsort(ids, kind="stable")
        indices = wrap_values(pa.int64(), order)
        attributes = reader.read_attributes(attribute_names or ())
        sorted_attributes = {name: pc.take(values, indices) for name, values in attributes.items()}
        return cls(ids[order], pc.take(names, indices), pc.take(desks, indices), sorted_attributes)

    def to_list(self) -> list[Account]:
        return list(map(Account, self.ids.tolist(), self.names.to_pylist(), self.desks.to_pylist()))


class Marks(NamedTuple):
    instrument_ids: Indices
    prices: Decimals

    @classmethod
    def from_entries(cls, data: bytes, entry_count: int) -> Self:
        reader = _ColumnReader(data, entry_count, ["varint", "varint", "varint"])
        return cls(reader.read_integers(), reader.read_decimals())

    def to_dict(self) -> dict[int, Decimal]:
        return dict(zip(self.instrument_ids.tolist(), self.prices.to_list(), strict=True))


def index_attributes(ids: Indices, columns: dict[str, pa.Array]) -> dict[str, dict[int, str]]:
    return {
        name: {key: value for key, value in zip(ids.tolist(), values.to_pylist(), strict=True) if value}
        for name, values in columns.items()
    }


class _ColumnReader:
    """One cursor per entry. In ``layout``, a decimal is two varints. In format 2, attributes follow it."""

    def __init__(
        self, data: bytes, entry_count: int, layout: Sequence[_FieldType], *, has_attributes: bool = False
    ) -> None:
        # A field that exceeds the data ends in the padding.
        self._bytes = np.frombuffer(data + bytes(2), np.uint8)
        entry_ends = self._find_entry_ends(layout, has_attributes).data
        offsets = [0]
        for _ in range(entry_count):
            offsets.append(entry_ends[offsets[-1]])
        if offsets.pop() != len(data):
            raise CorruptCutError(f"a section of {len(data)} bytes does not hold exactly {entry_count} entries")
        self._offsets = np.array(offsets, np.int64)

    def read_integers(self) -> Indices:
        return self._read_varints().view(np.int64)

    def read_scales(self) -> Indices:
        scales = self._read_varints()
        if scales.max(initial=0) > _MAX_SCALE:
            raise CorruptCutError(f"scale {scales.max()} exceeds {_MAX_SCALE}")
        return scales.view(np.int64)

    def read_decimals(self) -> Decimals:
        scales = self.read_scales()
        return Decimals(Int128Array.from_zigzag(self._read_varints()).low.view(np.int64), scales)

    def read_strings(self) -> pa.Array:
        return self._slice_strings(self.read_integers())

    def read_attributes(self, names: Sequence[str]) -> dict[str, pa.Array]:
        """Returns a column for each of ``names``, which are in the order of their indexes. No value is an empty one."""
        if not names:
            return {}
        remaining_counts = self.read_integers()
        columns = {}
        for index, name in enumerate(names):
            is_present = (remaining_counts > 0) & (self._bytes[self._offsets] == index)
            # A value has at most 64 bytes, so its length has one.
            lengths = np.where(is_present, self._bytes[self._offsets + 1], 0).astype(np.int64)
            self._offsets += 2 * is_present
            remaining_counts -= is_present
            columns[name] = self._slice_strings(lengths)
        if remaining_counts.any():
            raise CorruptCutError(f"an attribute is unsorted, or has none of the {len(names)} names")
        return columns

    def _slice_strings(self, lengths: Indices) -> pa.Array:
        boundaries = np.append(0, np.column_stack([self._offsets, self._offsets + lengths])).astype(np.int32)
        self._offsets += lengths
        # The ranges between the boundaries are alternately other fields and a string.
        buffers = [None, pa.py_buffer(boundaries), pa.py_buffer(self._bytes)]
        ranges = pa.Array.from_buffers(pa.binary(), len(boundaries) - 1, buffers)
        try:
            ranges.validate(full=True)
            return pc.take(ranges, wrap_values(pa.int64(), np.arange(1, len(ranges), 2, dtype=np.int64))).cast(
                pa.string()
            )
        except pa.ArrowInvalid as error:
            raise CorruptCutError(f"a name is malformed: {error}") from None

    def _read_varints(self) -> Words:
        values = np.zeros(len(self._offsets), np.uint64)
        unfinished = np.arange(len(self._offsets))
        for shift in range(0, 64, 7):
            next_bytes = self._bytes[self._offsets[unfinished]]
            values[unfinished] |= (next_bytes & 0x7F).astype(np.uint64) << np.uint64(shift)
            self._offsets[unfinished] += 1
            unfinished = unfinished[next_bytes >= 0x80]
        if len(unfinished):
            raise CorruptCutError("varint exceeds 64 bits")
        return values

    def _find_entry_ends(self, layout: Sequence[_FieldType], has_attributes: bool) -> Indices:
        """Returns, for every byte offset, where an entry would end if it started there."""
        last_offset = len(self._bytes) - 1
        is_final = self._bytes < 0x80
        final_offsets = np.flatnonzero(is_final)
        varint_ends = (final_offsets + 1).repeat(np.diff(final_offsets, prepend=-1))
        # A name has at most 256 bytes, so its length has at most two.
        string_ends = varint_ends + (self._bytes & 0x7F)
        string_ends[:-1] += (self._bytes[1:] * ~is_final[:-1]).astype(np.int32) << 7
        field_ends = {"varint": varint_ends.clip(max=last_offset), "string": string_ends.clip(max=last_offset)}
        ends: Indices = field_ends[layout[0]]
        for field_type in layout[1:]:
            ends = field_ends[field_type].take(ends)
        return self._find_attribute_ends(field_ends["string"]).take(ends) if has_attributes else ends

    def _find_attribute_ends(self, string_ends: Indices) -> Indices:
        """Returns, for every byte offset, where a count and that many pairs of an index and a string would end."""
        last_offset = len(self._bytes) - 1
        is_count = self._bytes <= _MAX_ATTRIBUTE_COUNT
        ends: Indices = np.where(is_count, np.arange(1, last_offset + 2), last_offset).clip(max=last_offset)
        unfinished = np.flatnonzero(is_count)
        for skipped_count in range(_MAX_ATTRIBUTE_COUNT):
            unfinished = unfinished[self._bytes[unfinished] > skipped_count]
            ends[unfinished] = string_ends.take(ends[unfinished] + 1, mode="clip")
        return ends
