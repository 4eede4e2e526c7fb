"""A reader of the cut format, which docs/cut-format.md specifies."""

import os
from collections.abc import Callable, Iterator
from decimal import Decimal
from enum import IntEnum
from functools import cached_property
from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import NamedTuple, Self, TypeVar
from uuid import UUID

import pyarrow as pa

from ruthven._columns import Accounts, Instruments, Marks
from ruthven._files import write_file
from ruthven._reader import Reader
from ruthven._rows import decode_rows
from ruthven._table import TableBuilder
from ruthven.errors import CorruptCutError
from ruthven.records import Account, ExchangeRate, Instrument, Source

_MAGIC = b"RUTHVCUT"
_FORMAT_VERSION = 1
_DIGEST_BYTES = 32
_MIN_ENTRY_BYTES = 3
_Entry = TypeVar("_Entry")


class _Section(IntEnum):
    SOURCES = 1
    INSTRUMENTS = 2
    ACCOUNTS = 3
    MARKS = 4
    EXCHANGE_RATES = 5
    ROWS = 6

    def split_entries(self, entry_count: int) -> Iterator[int]:
        """Yields the entry count of each part of this section, lazily, because a damaged header may claim any."""
        capacity = 16_384 if self in (_Section.MARKS, _Section.ROWS) else 2_000
        return (min(capacity, entry_count - start) for start in range(0, entry_count, capacity))


class _Part(NamedTuple):
    entries: memoryview
    entry_count: int


class Cut:
    """Every position at one log position. The constructor verifies every byte or raises ``CorruptCutError``."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.position, self.row_count, self.checksum, parts = _verify_manifest(data)
        header = Reader(parts[0])
        self.cluster_id = UUID(int=(header.read_unsigned(8) << 64) | header.read_unsigned(8))
        header_position = header.read_unsigned(8)
        self.time = header.read_time()
        self.previous_end_of_day_position = header.read_unsigned(8) or None
        self.marks_version = header.read_string() or None
        entry_counts = {section: header.read_varint() for section in _Section}
        header.require_end()
        if (header_position, entry_counts[_Section.ROWS]) != (self.position, self.row_count):
            raise CorruptCutError("the header and the manifest differ in position or row count")
        self._sections = _verify_sections(parts[1:], entry_counts)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        try:
            return cls(Path(path).read_bytes())
        except CorruptCutError as error:
            raise CorruptCutError(f"{path}: {error}") from None

    def write_file(self, path: str | os.PathLike[str]) -> None:
        """Writes the canonical cut file, which appears complete and durable or not at all.

        Only its owner can read it, and also its group if the directory has the set-group-ID bit.
        """
        write_file(Path(path), self._data)

    def to_table(self) -> pa.Table:
        """Returns the rows in key order, with exact decimals. ``profit`` is null if an open position has no mark."""
        accounts = Accounts.from_entries(*self._join_parts(_Section.ACCOUNTS))
        builder = TableBuilder(accounts, self._decode_instruments(), self._decode_marks(), self.row_count)
        for part in self._sections[_Section.ROWS]:
            builder.append_rows(decode_rows(*part))
        return builder.build_table()

    @cached_property
    def sources(self) -> list[Source]:
        return self._decode_section(_Section.SOURCES, Source.from_reader)

    @cached_property
    def instruments(self) -> list[Instrument]:
        return self._decode_instruments().to_list()

    @cached_property
    def accounts(self) -> list[Account]:
        return self._decode_section(_Section.ACCOUNTS, Account.from_reader)

    @cached_property
    def marks(self) -> dict[int, Decimal]:
        """The marks by instrument ID."""
        return self._decode_marks().to_dict()

    @cached_property
    def exchange_rates(self) -> list[ExchangeRate]:
        return self._decode_section(_Section.EXCHANGE_RATES, ExchangeRate.from_reader)

    def __repr__(self) -> str:
        return f"Cut(position={self.position}, row_count={self.row_count}, checksum={self.checksum!r})"

    def _decode_instruments(self) -> Instruments:
        return Instruments.from_entries(*self._join_parts(_Section.INSTRUMENTS))

    def _decode_marks(self) -> Marks:
        return Marks.from_entries(*self._join_parts(_Section.MARKS))

    def _join_parts(self, section: _Section) -> tuple[bytes, int]:
        parts = self._sections[section]
        return b"".join(part.entries for part in parts), sum(part.entry_count for part in parts)

    def _decode_section(self, section: _Section, read_entry: Callable[[Reader], _Entry]) -> list[_Entry]:
        entries: list[_Entry] = []
        for part in self._sections[section]:
            reader = Reader(part.entries)
            entries.extend(read_entry(reader) for _ in range(part.entry_count))
            reader.require_end()
        return entries


def _verify_manifest(data: bytes) -> tuple[int, int, str, list[memoryview]]:
    """Returns the position, the row count, the root checksum and the parts, once all checksums match."""
    reader = Reader(memoryview(data))
    if bytes(reader.read_bytes(len(_MAGIC))) != _MAGIC:
        raise CorruptCutError("not a cut file")
    if (version := reader.read_unsigned(4)) != _FORMAT_VERSION:
        raise CorruptCutError(f"format version {version} is not supported; expected {_FORMAT_VERSION}")
    part_count, position, row_count = reader.read_unsigned(4), reader.read_unsigned(8), reader.read_unsigned(8)
    directory = Reader(reader.read_bytes(part_count * (4 + _DIGEST_BYTES)))
    root = sha256(data[: reader.offset])
    if part_count == 0 or bytes(reader.read_bytes(_DIGEST_BYTES)) != root.digest():
        raise CorruptCutError("the manifest does not match its checksum")
    parts = []
    for index in range(part_count):
        parts.append(reader.read_bytes(directory.read_unsigned(4)))
        if bytes(directory.read_bytes(_DIGEST_BYTES)) != sha256(parts[-1]).digest():
            raise CorruptCutError(f"part {index} does not match its checksum")
    reader.require_end()
    return position, row_count, root.hexdigest(), parts


def _verify_sections(parts: list[memoryview], entry_counts: dict[_Section, int]) -> dict[_Section, list[_Part]]:
    implied = ((section, count) for section in _Section for count in section.split_entries(entry_counts[section]))
    expected = list(islice(implied, len(parts) + 1))
    if len(expected) != len(parts):
        raise CorruptCutError(f"the entry counts of the header do not match the {len(parts)} section parts")
    sections: dict[_Section, list[_Part]] = {section: [] for section in _Section}
    for (section, entry_count), part in zip(expected, parts, strict=True):
        reader = Reader(part)
        if (reader.read_unsigned(4), reader.read_unsigned(4)) != (section, entry_count):
            raise CorruptCutError(f"expected a part of section {section.name} with {entry_count} entries")
        # Decoders allocate by entry count, so it must not exceed what the bytes can hold.
        if entry_count * _MIN_ENTRY_BYTES > len(part) - reader.offset:
            raise CorruptCutError(f"a part of {len(part)} bytes cannot hold {entry_count} entries")
        sections[section].append(_Part(reader.read_remainder(), entry_count))
    return sections
