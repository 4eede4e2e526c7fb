"""Turns a data frame into the bodies of ``POST /v1/tables``. Only types are checked here; replicas check values."""

import struct
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from ruthven.errors import InputError

TABLE_MEDIA_TYPE = "application/vnd.ruthven.table"
_MAX_ROW_COUNT = 16_384
_MAX_BODY_BYTES = 2 << 20
_MAX_NAME_BYTES = 255
_TEXT, _EXACT_NUMBER, _FLOAT, _INSTANT = range(4)
_CONVERSION_ERRORS = (pa.ArrowException, OverflowError, TypeError, UnicodeError)


class Batch(NamedTuple):
    first_row: int
    body: bytes
    media_type: str = TABLE_MEDIA_TYPE


class _TextColumn(NamedTuple):
    name: bytes
    type_code: int
    offsets: NDArray[np.int64]
    text: memoryview

    def encode_rows(self, row_count: int) -> list[bytes | memoryview]:
        head = bytes([len(self.name), *self.name, self.type_code])
        return [head, self.offsets[: row_count + 1].astype("<i4").tobytes(), self.text[: self.offsets[row_count]]]

    def get_value(self, row_index: int) -> bytes:
        return bytes(self.text[self.offsets[row_index] : self.offsets[row_index + 1]])


def convert_frame(frame: Any) -> pa.Table:
    """Accepts a pandas frame with its named index, a mapping of columns, and any source of Arrow data."""
    if hasattr(frame, "iloc"):
        if levels := [name for name in frame.index.names if name is not None and name not in frame.columns]:
            frame = frame.reset_index(levels)
    elif not isinstance(frame, Mapping):
        return pa.table(frame)
    columns = [(str(name), _convert_column(name, values)) for name, values in frame.items()]
    if len({len(values) for _, values in columns}) > 1:
        raise InputError(f"the columns differ in length: { {name: len(values) for name, values in columns} }")
    return pa.table([values for _, values in columns], [name for name, _ in columns])


def encode_batches(table: pa.Table) -> Iterator[Batch]:
    """Divides ``table`` into requests, without dividing a group."""
    if len(table) and not table.columns:
        raise InputError("the table has no columns")
    first_row = 0
    while first_row < len(table):
        # The additional row shows whether the last group continues.
        columns = _format_columns(table.slice(first_row, _MAX_ROW_COUNT + 1), first_row)
        row_count = _select_row_count(columns, first_row)
        yield Batch(first_row, _encode_columns(columns, row_count))
        first_row += row_count


def encode_frame(frame: object) -> bytes:
    """Encodes all rows as one table. ``None`` has no rows."""
    table = pa.table({}) if frame is None else convert_frame(frame)
    return _encode_columns(_format_columns(table, 0) if len(table) else [], len(table))


def _encode_columns(columns: list[_TextColumn], row_count: int) -> bytes:
    parts = (part for column in columns for part in column.encode_rows(row_count))
    return b"".join([struct.pack("<ii", row_count, len(columns)), *parts])


def _select_row_count(columns: list[_TextColumn], first_row: int) -> int:
    available_count = len(columns[0].offsets) - 1
    header_bytes = 8 + sum(len(column.name) + 6 for column in columns)
    byte_counts = sum((column.offsets for column in columns), 4 * len(columns) * np.arange(available_count + 1))
    fitting_count = int(np.searchsorted(byte_counts, _MAX_BODY_BYTES - header_bytes, "right")) - 1
    if fitting_count < 1:
        longest = max(columns, key=lambda column: int(column.offsets[1]))
        raise _create_error(first_row, longest.name.decode(), longest.get_value(0), "the value is too long")
    row_count = min(fitting_count, _MAX_ROW_COUNT)
    groups = next((column for column in columns if column.name == b"group_id"), None)
    if groups is not None and row_count < available_count and (group_id := groups.get_value(row_count)):
        while row_count > 0 and groups.get_value(row_count - 1) == group_id:
            row_count -= 1
        if row_count == 0:
            raise _create_error(first_row, "group_id", group_id.decode(), "the group does not fit in one request")
    return row_count


def _format_columns(table: pa.Table, first_row: int) -> list[_TextColumn]:
    columns = []
    for name, chunks in zip(table.column_names, table.columns, strict=True):
        if len(name.encode()) > _MAX_NAME_BYTES:
            raise InputError(f"unknown column {name}")
        type_code, texts = _format_values(name, chunks, first_row)
        texts = pc.fill_null(texts.cast(pa.large_string()), "").combine_chunks()
        _, offset_buffer, text_buffer = texts.buffers()
        offsets = np.frombuffer(offset_buffer, np.int64, len(texts) + 1, 8 * texts.offset)
        text = memoryview(text_buffer or b"")[offsets[0] :]
        columns.append(_TextColumn(name.encode(), type_code, offsets - offsets[0], text))
    return columns


def _format_values(name: str, values: pa.ChunkedArray, first_row: int) -> tuple[int, pa.ChunkedArray]:
    """Returns the type code, and values whose cast to strings is the text to send."""
    data_type = values.type
    if pa.types.is_dictionary(data_type):
        # Arrow cannot decode a dictionary of string views, which polars exports.
        value_type = pa.large_string() if _is_text(data_type.value_type) else data_type.value_type
        decoded = [chunk.dictionary.cast(value_type).take(chunk.indices) for chunk in values.chunks]
        return _format_values(name, pa.chunked_array(decoded, value_type), first_row)
    if pa.types.is_integer(data_type) or pa.types.is_decimal(data_type):
        return _EXACT_NUMBER, values
    if pa.types.is_float64(data_type):
        return _FLOAT, values
    if _is_text(data_type) or pa.types.is_date(data_type):
        return _TEXT, values
    if pa.types.is_timestamp(data_type) and data_type.tz is not None:
        return _INSTANT, values.cast(pa.timestamp("us", data_type.tz), safe=False).cast(pa.int64())
    if pa.types.is_timestamp(data_type):
        # pandas has no type for dates. Any other time without a zone keeps its text, which the replica refuses.
        dates = pc.floor_temporal(values, unit="day").cast(pa.date32())
        is_date = pc.equal(dates.cast(data_type), values)
        if pc.all(is_date).as_py():
            return _TEXT, dates
        return _TEXT, pc.if_else(is_date, dates.cast(pa.string()), values.cast(pa.string()))
    if values.null_count == len(values):
        return _TEXT, pa.chunked_array([pa.nulls(len(values))])
    index = pc.index(values.is_valid(), True).as_py()
    problem = (
        f"{data_type} preserves too few digits; pass float64, decimals or strings"
        if pa.types.is_floating(data_type)
        else f"the type {data_type} is not a string, a number, a date or a timestamp"
    )
    raise _create_error(first_row + index, name, values[index].as_py(), problem)


def _is_text(data_type: pa.DataType) -> bool:
    return str(data_type) in ("string", "large_string", "string_view")


def _convert_column(name: object, values: Any) -> Any:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if isinstance(values, str | bytes) or not hasattr(values, "__len__"):
        raise InputError(f"column {name} is the single value {values!r}; expected one value per row")
    try:
        return pa.array(values, from_pandas=True)
    except _CONVERSION_ERRORS as error:
        items = list(values)
        index = _find_unconvertible_index(items)
        raise _create_error(index, name, items[index], f"it does not fit the column's other values ({error})") from None


def _find_unconvertible_index(items: list[Any]) -> int:
    """Returns the last index of the shortest prefix that is no Arrow array."""
    convertible_count, failing_count = 0, len(items)
    while failing_count - convertible_count > 1:
        count = (convertible_count + failing_count) // 2
        try:
            pa.array(items[:count], from_pandas=True)
            convertible_count = count
        except _CONVERSION_ERRORS:
            failing_count = count
    return failing_count - 1


def _create_error(row_index: int, name: object, value: object, problem: str) -> InputError:
    return InputError(f"row {row_index}: column {name} has the invalid value {value!r:.256}: {problem}")
