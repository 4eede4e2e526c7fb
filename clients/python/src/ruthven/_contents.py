"""What the cut formats have in common."""

from enum import IntEnum
from hashlib import sha256
from typing import NamedTuple

from ruthven._reader import Reader
from ruthven.errors import CorruptCutError
from ruthven.receipts import SliceSummary

DIGEST_BYTES = 32
_MIN_ENTRY_BYTES = 3


class Section(IntEnum):
    SOURCES = 1
    INSTRUMENTS = 2
    ACCOUNTS = 3
    MARKS = 4
    EXCHANGE_RATES = 5
    ROWS = 6


class Part(NamedTuple):
    entries: memoryview
    entry_count: int


class Contents(NamedTuple):
    """A verified file. ``header`` has the fields that both formats share, and ``row_count`` covers all slices.

    Only format 2 has ``reference_hash``, the parts of ``attribute_names``, and the ``summaries`` of ``slices``.
    """

    position: int
    row_count: int
    checksum: str
    header: memoryview
    sections: dict[Section, list[Part]]
    slices: range
    slice_count: int
    reference_hash: bytes = b""
    summaries: tuple[SliceSummary, ...] = ()
    attribute_names: tuple[Part, ...] = ()


def read_parts(reader: Reader, directory: memoryview, location: str) -> list[memoryview]:
    """Reads the parts whose lengths and SHA-256 values ``directory`` lists."""
    entries = Reader(directory)
    parts = []
    for index in range(len(directory) // (4 + DIGEST_BYTES)):
        parts.append(reader.read_bytes(entries.read_unsigned(4)))
        if bytes(entries.read_bytes(DIGEST_BYTES)) != sha256(parts[-1]).digest():
            raise CorruptCutError(f"part {index}{location} does not match its checksum")
    return parts


def open_part(part: memoryview) -> tuple[int, Part]:
    """Returns the section code and the entries."""
    reader = Reader(part)
    code, entry_count = reader.read_unsigned(4), reader.read_unsigned(4)
    # Decoders allocate by entry count, so it must not exceed what the bytes can hold.
    if entry_count * _MIN_ENTRY_BYTES > len(part) - reader.offset:
        raise CorruptCutError(f"a part of {len(part)} bytes cannot hold {entry_count} entries")
    return code, Part(reader.read_remainder(), entry_count)
