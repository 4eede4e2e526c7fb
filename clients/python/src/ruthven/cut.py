"""A reader of cuts, in the formats of docs/cut-format.md and docs/cut-format-2.md."""

import os
from collections.abc import Callable, Iterable
from decimal import Decimal
from functools import cached_property
from pathlib import Path
from typing import Self, TypeVar
from uuid import UUID

import pyarrow as pa

from ruthven import _format1, _format2
from ruthven._columns import Accounts, Instruments, Marks, index_attributes
from ruthven._contents import Part, Section
from ruthven._files import write_file
from ruthven._reader import Reader
from ruthven._rows import decode_rows
from ruthven._table import TableBuilder
from ruthven.errors import CorruptCutError
from ruthven.records import Account, ExchangeRate, Instrument, Source

_MAGIC = b"RUTHVCUT"
_VERIFIERS = {1: _format1.verify_file, 2: _format2.verify_file}
_ACCOUNT_OWNER, _INSTRUMENT_OWNER = 0, 1
_Entry = TypeVar("_Entry")


class Cut:
    """The positions at one log position. The constructor verifies every byte or raises ``CorruptCutError``.

    It holds the accounts and rows of ``slices``, which are some or all of ``slice_count``. ``row_count`` and
    ``checksum`` describe the whole cut, and ``local_row_count`` these slices. Format 1 has an empty
    ``reference_hash``, and no ``summaries`` of its slices.
    """

    def __init__(self, data: bytes) -> None:
        self._data = data
        reader = Reader(memoryview(data))
        if bytes(reader.read_bytes(len(_MAGIC))) != _MAGIC:
            raise CorruptCutError("not a cut file")
        self.format_version = reader.read_unsigned(4)
        if self.format_version not in _VERIFIERS:
            raise CorruptCutError(f"format version {self.format_version} is not supported; expected 1 or 2")
        contents = _VERIFIERS[self.format_version](memoryview(data), reader)
        self.position, self.row_count, self.checksum = contents.position, contents.row_count, contents.checksum
        self.slices, self.slice_count, self._sections = contents.slices, contents.slice_count, contents.sections
        self.reference_hash, self.summaries = contents.reference_hash, contents.summaries
        self._attribute_name_parts = contents.attribute_names
        self.local_row_count = sum(part.entry_count for part in self._sections[Section.ROWS])
        header = Reader(contents.header)
        self.cluster_id = UUID(int=(header.read_unsigned(8) << 64) | header.read_unsigned(8))
        if header.read_unsigned(8) != self.position:
            raise CorruptCutError("the header and the manifest differ in position or row count")
        self.time = header.read_time()
        self.previous_end_of_day_position = header.read_unsigned(8) or None
        self.marks_version = header.read_string() or None
        header.require_end()

    @classmethod
    def from_file(cls, path: str | os.PathLike[str], *, allow_slices: bool = False) -> Self:
        """Refuses a file with only some slices, which would pass for the whole book, unless ``allow_slices``."""
        try:
            cut = cls(Path(path).read_bytes())
        except CorruptCutError as error:
            raise CorruptCutError(f"{path}: {error}") from None
        if not allow_slices:
            cut.require_all_slices(f"from_file({str(path)!r}) without allow_slices")
        return cut

    def require_all_slices(self, operation: str) -> None:
        if len(self.slices) != self.slice_count:
            held = f"{self.slices.start}-{self.slices.stop - 1} of {self.slice_count}"
            raise ValueError(f"{operation} needs a whole cut, but this one holds only slices {held}")

    def write_file(self, path: str | os.PathLike[str]) -> None:
        """Writes the canonical cut file, which appears complete and durable or not at all.

        Only its owner can read it, and also its group if the directory has the set-group-ID bit.
        """
        write_file(Path(path), self._data)

    def to_table(self) -> pa.Table:
        """Returns the rows in key order, with exact decimals. ``profit`` is null if an open position has no mark.

        The last columns are the attributes, which are empty for an account or an instrument without a value.
        """
        accounts = self._decode_accounts()
        builder = TableBuilder(accounts, self.decode_instrument_columns(), self._decode_marks(), self.local_row_count)
        for part in self._sections[Section.ROWS]:
            builder.append_rows(decode_rows(*part))
        return builder.build_table(needs_sorting=len(self.slices) > 1)

    @cached_property
    def sources(self) -> list[Source]:
        return _decode_entries(self._sections[Section.SOURCES], Source.from_reader)

    @cached_property
    def instruments(self) -> list[Instrument]:
        return self.decode_instrument_columns().to_list()

    @cached_property
    def accounts(self) -> list[Account]:
        return self._decode_accounts().to_list()

    @cached_property
    def account_attributes(self) -> dict[str, dict[int, str]]:
        """For each attribute name, the values by account ID."""
        accounts = self._decode_accounts()
        return index_attributes(accounts.ids, accounts.attributes)

    @cached_property
    def instrument_attributes(self) -> dict[str, dict[int, str]]:
        """For each attribute name, the values by instrument ID."""
        instruments = self.decode_instrument_columns()
        return index_attributes(instruments.ids, instruments.attributes)

    @cached_property
    def marks(self) -> dict[int, Decimal]:
        """The marks by instrument ID."""
        return self._decode_marks().to_dict()

    @cached_property
    def exchange_rates(self) -> list[ExchangeRate]:
        return _decode_entries(self._sections[Section.EXCHANGE_RATES], ExchangeRate.from_reader)

    def __repr__(self) -> str:
        return f"Cut(position={self.position}, row_count={self.row_count}, checksum={self.checksum!r})"

    def _decode_accounts(self) -> Accounts:
        names = self._decode_attribute_names(_ACCOUNT_OWNER)
        return Accounts.from_entries(*self._join_parts(Section.ACCOUNTS), attribute_names=names)

    def decode_instrument_columns(self) -> Instruments:
        names = self._decode_attribute_names(_INSTRUMENT_OWNER)
        return Instruments.from_entries(*self._join_parts(Section.INSTRUMENTS), attribute_names=names)

    def _decode_attribute_names(self, owner: int) -> list[str] | None:
        if self.format_version == 1:
            return None
        entries = _decode_entries(
            self._attribute_name_parts,
            lambda reader: (reader.read_unsigned(1), reader.read_unsigned(1), reader.read_string()),
        )
        return [name for entry_owner, _, name in entries if entry_owner == owner]

    def _decode_marks(self) -> Marks:
        return Marks.from_entries(*self._join_parts(Section.MARKS))

    def _join_parts(self, section: Section) -> tuple[bytes, int]:
        parts = self._sections[section]
        return b"".join(part.entries for part in parts), sum(part.entry_count for part in parts)


def _decode_entries(parts: Iterable[Part], read_entry: Callable[[Reader], _Entry]) -> list[_Entry]:
    entries: list[_Entry] = []
    for part in parts:
        reader = Reader(part.entries)
        entries.extend(read_entry(reader) for _ in range(part.entry_count))
        reader.require_end()
    return entries
