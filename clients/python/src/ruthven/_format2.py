"""Verifies a cut of format 2, whole or some of its slices, which docs/cut-format-2.md specifies."""

from hashlib import sha256

from ruthven._contents import DIGEST_BYTES, Contents, Part, Section, open_part, read_parts
from ruthven._reader import Reader
from ruthven.errors import CorruptCutError
from ruthven.receipts import SliceSummary

_HEADER, _ATTRIBUTE_NAMES, _INSTRUMENTS, _SPLITS, _ACCOUNTS = 7, 8, 9, 10, 11
_HEADER_CODES = (_HEADER, Section.SOURCES)
_REFERENCE_CODES = (_ATTRIBUTE_NAMES, _INSTRUMENTS, Section.MARKS, Section.EXCHANGE_RATES, _SPLITS)
_SLICE_CODES = (_ACCOUNTS, Section.ROWS)
_CAPACITIES: dict[int, int] = {
    Section.SOURCES: 2_000,
    Section.EXCHANGE_RATES: 2_000,
    _SPLITS: 2_000,
    Section.ROWS: 16_384,
}
_MAX_SLICE_COUNT = 256


def verify_file(data: memoryview, reader: Reader) -> Contents:
    """``reader`` is after the format version of ``data``. The accounts and rows are in the order of the slices."""
    slices = range(reader.read_unsigned(2), reader.read_unsigned(2) + 1)
    root_offset = reader.offset
    position, row_count, slice_count = reader.read_unsigned(8), reader.read_unsigned(8), reader.read_unsigned(4)
    if slice_count.bit_count() != 1 or slice_count > _MAX_SLICE_COUNT:
        raise CorruptCutError(f"slice count {slice_count} is not a power of two up to {_MAX_SLICE_COUNT}")
    header_hash, reference_hash = reader.read_bytes(DIGEST_BYTES), reader.read_bytes(DIGEST_BYTES)
    slice_entries = [_read_slice_entry(reader, index) for index in range(slice_count)]
    root = sha256(data[root_offset : reader.offset])
    if bytes(reader.read_bytes(DIGEST_BYTES)) != root.digest():
        raise CorruptCutError("the root does not match its checksum")
    if not slices or slices.stop > slice_count:
        raise CorruptCutError(f"the file names slices {slices.start}-{slices.stop - 1}, but the cut has {slice_count}")
    if sum(summary.row_count for _, summary in slice_entries) != row_count:
        raise CorruptCutError(f"the row counts of the slices do not add up to {row_count}")

    header = _read_piece(data, reader, header_hash, _HEADER_CODES, "the header piece")
    if [part.entry_count for part in header[_HEADER]] != [1]:
        raise CorruptCutError("the header piece does not have exactly one header")
    reference = _read_piece(data, reader, reference_hash, _REFERENCE_CODES, "the reference piece")
    sections = {
        Section.SOURCES: header[Section.SOURCES],
        Section.INSTRUMENTS: reference[_INSTRUMENTS],
        Section.MARKS: reference[Section.MARKS],
        Section.EXCHANGE_RATES: reference[Section.EXCHANGE_RATES],
        Section.ACCOUNTS: [],
        Section.ROWS: [],
    }
    for index in slices:
        piece_hash, (slice_row_count, _, _) = slice_entries[index]
        piece = _read_piece(data, reader, piece_hash, _SLICE_CODES, f"slice {index}")
        if sum(part.entry_count for part in piece[Section.ROWS]) != slice_row_count:
            raise CorruptCutError(f"slice {index} does not have the {slice_row_count} rows of its summary")
        sections[Section.ACCOUNTS] += piece[_ACCOUNTS]
        sections[Section.ROWS] += piece[Section.ROWS]
    reader.require_end()
    summaries = tuple(slice_entries[index][1] for index in slices)
    fields = header[_HEADER][0].entries
    return Contents(
        position,
        row_count,
        root.hexdigest(),
        fields,
        sections,
        slices,
        slice_count,
        bytes(reference_hash),
        summaries,
        tuple(reference[_ATTRIBUTE_NAMES]),
    )


def _read_slice_entry(reader: Reader, index: int) -> tuple[memoryview, SliceSummary]:
    """Returns the hash of a slice's piece and its summary."""
    if (stated_index := reader.read_unsigned(1)) != index:
        raise CorruptCutError(f"the root has slice {stated_index} at index {index}")
    return reader.read_bytes(DIGEST_BYTES), SliceSummary._make(reader.read_unsigned(8) for _ in SliceSummary._fields)


def _read_piece(
    data: memoryview, reader: Reader, expected_hash: memoryview, codes: tuple[int, ...], name: str
) -> dict[int, list[Part]]:
    """Returns the parts of each section. ``codes`` lists the sections that the piece may have, in their order."""
    manifest_offset = reader.offset
    directory = reader.read_bytes(reader.read_unsigned(4) * (4 + DIGEST_BYTES))
    if sha256(data[manifest_offset : reader.offset]).digest() != bytes(expected_hash):
        raise CorruptCutError(f"the manifest of {name} does not match its hash in the root")
    sections: dict[int, list[Part]] = {code: [] for code in codes}
    for code, part in map(open_part, read_parts(reader, directory, f" of {name}")):
        if code not in codes:
            raise CorruptCutError(f"{name} has section {code} where one of {list(map(int, codes))} is expected")
        codes = codes[codes.index(code) :]
        capacity, earlier_parts = _CAPACITIES.get(code), sections[code]
        is_misdivided = capacity is not None and (
            part.entry_count > capacity or (bool(earlier_parts) and earlier_parts[-1].entry_count != capacity)
        )
        if part.entry_count == 0 or is_misdivided:
            raise CorruptCutError(f"section {code} of {name} has a part with an invalid entry count")
        earlier_parts.append(part)
    return sections
