"""Verifies a cut of format 1, which docs/cut-format.md specifies."""

from collections.abc import Iterator
from hashlib import sha256
from itertools import islice

from ruthven._contents import DIGEST_BYTES, Contents, Part, Section, open_part, read_parts
from ruthven._reader import Reader
from ruthven.errors import CorruptCutError

_FIXED_HEADER_BYTES = 40


def verify_file(data: memoryview, reader: Reader) -> Contents:
    """``reader`` is after the format version of ``data``."""
    part_count, position, row_count = reader.read_unsigned(4), reader.read_unsigned(8), reader.read_unsigned(8)
    directory = reader.read_bytes(part_count * (4 + DIGEST_BYTES))
    root = sha256(data[: reader.offset])
    if part_count == 0 or bytes(reader.read_bytes(DIGEST_BYTES)) != root.digest():
        raise CorruptCutError("the manifest does not match its checksum")
    parts = read_parts(reader, directory, "")
    reader.require_end()

    header = Reader(parts[0])
    header.read_bytes(_FIXED_HEADER_BYTES)
    header.read_string()
    shared_fields = parts[0][: header.offset]
    entry_counts = {section: header.read_varint() for section in Section}
    header.require_end()
    if entry_counts[Section.ROWS] != row_count:
        raise CorruptCutError("the header and the manifest differ in position or row count")
    sections = _verify_sections(parts[1:], entry_counts)
    return Contents(position, row_count, root.hexdigest(), shared_fields, sections, range(1), 1)


def _split_entries(section: Section, entry_count: int) -> Iterator[int]:
    """Yields the entry count of each part of ``section``, lazily, because a damaged header may claim any."""
    capacity = 16_384 if section in (Section.MARKS, Section.ROWS) else 2_000
    return (min(capacity, entry_count - start) for start in range(0, entry_count, capacity))


def _verify_sections(parts: list[memoryview], entry_counts: dict[Section, int]) -> dict[Section, list[Part]]:
    implied = ((section, count) for section in Section for count in _split_entries(section, entry_counts[section]))
    expected = list(islice(implied, len(parts) + 1))
    if len(expected) != len(parts):
        raise CorruptCutError(f"the entry counts of the header do not match the {len(parts)} section parts")
    sections: dict[Section, list[Part]] = {section: [] for section in Section}
    for (section, entry_count), data in zip(expected, parts, strict=True):
        code, part = open_part(data)
        if (code, part.entry_count) != (section, entry_count):
            raise CorruptCutError(f"expected a part of section {section.name} with {entry_count} entries")
        sections[section].append(part)
    return sections
