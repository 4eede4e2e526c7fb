"""Batches of the change stream, as Arrow tables."""

from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json

# These types hold every quantity and every cash amount exactly, whatever the instrument's scales.
CHANGE_SCHEMA = pa.schema(
    {
        "position": pa.int64(),
        "time": pa.timestamp("us", "UTC"),
        "account_id": pa.int32(),
        "instrument_id": pa.int32(),
        "quantity_change": pa.decimal128(38, 18),
        "cash_change": pa.decimal256(76, 36),
        "removed": pa.bool_(),
    }
)
_JSON_CHANGE = pa.struct(
    {
        "account_id": pa.int32(),
        "instrument_id": pa.int32(),
        "quantity_change": pa.string(),
        "cash_change": pa.string(),
        "removed": pa.bool_(),
    }
)
_JSON_LINE = pa.schema({"position": pa.int64(), "time": pa.string(), "changes": pa.list_(_JSON_CHANGE)})


class ChangeBatch(NamedTuple):
    """``table`` has one row per change, in log order. Every selected change up to ``position`` is now delivered."""

    position: int
    table: pa.Table


def parse_changes(lines: bytes) -> pa.Table:
    """Converts the JSON lines of the HTTP API without creating a Python object per change."""
    if not lines:
        return pa.Table.from_batches([], CHANGE_SCHEMA)
    events = pyarrow.json.read_json(
        pa.BufferReader(lines),
        pyarrow.json.ReadOptions(use_threads=False, block_size=len(lines)),
        pyarrow.json.ParseOptions(explicit_schema=_JSON_LINE, unexpected_field_behavior="ignore"),
    )
    line_indices = pc.list_parent_indices(events["changes"])
    *fields, removed = pc.list_flatten(events["changes"]).flatten()
    columns = [events["position"].take(line_indices), events["time"].take(line_indices), *fields, pc.is_valid(removed)]
    return pa.Table.from_arrays(columns, CHANGE_SCHEMA.names).cast(CHANGE_SCHEMA)
