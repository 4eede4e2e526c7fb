"""What the cluster decided for each row of a table."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ruthven._arrow import wrap_values
from ruthven.errors import RejectedError

_STATUSES = ("applied", "duplicate", "conflict", "rejected", "unknown")
_SUCCESS_STATUSES = _STATUSES[:2]
_SCHEMA = pa.schema([("status", pa.string()), ("position", pa.int64()), ("reason", pa.string())])


class Results:
    """One result per submitted row, in the same order. ``applied`` and ``duplicate`` are both success."""

    def __init__(self, batches: Iterable[pa.RecordBatch]) -> None:
        self._table = pa.Table.from_batches(list(batches), _SCHEMA)

    @property
    def counts(self) -> dict[str, int]:
        """The number of rows with each status."""
        found = {entry["values"]: entry["counts"] for entry in pc.value_counts(self._table["status"]).to_pylist()}
        return {status: found.get(status, 0) for status in _STATUSES}

    def to_table(self) -> pa.Table:
        """Returns the columns ``status``, ``position`` (null if the result has none) and ``reason``."""
        return self._table

    def raise_for_failure(self) -> None:
        """Raises ``RejectedError`` unless every row is applied or a duplicate."""
        is_success = pc.is_in(self._table["status"], pa.array(_SUCCESS_STATUSES))
        if (index := pc.index(is_success, False).as_py()) >= 0:
            first = self._table.slice(index, 1).to_pylist()[0]
            raise RejectedError(f"row {index} is {first['status']} ({first['reason']}); all rows: {self.counts}")

    def __len__(self) -> int:
        return len(self._table)

    def __repr__(self) -> str:
        return f"Results({self.counts})"


def parse_single_result(answer: dict[str, Any]) -> Results:
    return Results([pa.RecordBatch.from_pylist(answer["results"], _SCHEMA)])


def parse_results(answer: dict[str, Any]) -> pa.RecordBatch:
    indexes = wrap_values(pa.int32(), np.array(answer["outcome_indexes"], np.int32))
    positions = np.array(answer["positions"], np.int64)
    statuses, reasons = (
        pa.array([outcome[name] for outcome in answer["outcomes"]], pa.string()).take(indexes)
        for name in ("status", "reason")
    )
    return pa.record_batch([statuses, wrap_values(pa.int64(), positions, positions != 0), reasons], schema=_SCHEMA)
