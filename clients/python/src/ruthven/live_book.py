"""A copy of the rows of some slices that follows the change stream."""

import warnings

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ruthven._arrow import wrap_values
from ruthven._summaries import SummaryTracker, compute_slices
from ruthven.changes import CHANGE_SCHEMA
from ruthven.client import Client, PositionRow, Positions
from ruthven.cut import Cut
from ruthven.errors import DivergenceError
from ruthven.receipts import SnapshotReceipt
from ruthven.snapshot import Snapshot

_KEYS = ["account_id", "instrument_id"]
_CHANGE_COLUMNS = [*_KEYS, "quantity_change", "cash_change", "removed"]
_ROW_COLUMNS = list(PositionRow._fields)
_MIN_MERGED_CHANGE_COUNT = 100_000
_MAX_PENDING_BATCH_COUNT = 4096


class LiveBook:
    """Starts from ``cut`` and holds its slices. Each read shows exactly ``position``.

    It moves only in ``advance``, ``verify`` and ``create_snapshot``. It is not thread-safe.
    A call that raises leaves it at a valid position.
    """

    def __init__(self, client: Client, cut: Cut) -> None:
        self._client = client
        self._cluster_id = cut.cluster_id
        self.slices, self._slice_count = cut.slices, cut.slice_count
        # A book of all slices has more of them after a migration to shard servers.
        self._requested_slices = None if len(cut.slices) == cut.slice_count else cut.slices
        self.position = 0
        self.reload(cut)

    def reload(self, cut: Cut) -> None:
        """Replaces all rows by those of ``cut``, unless the book is already beyond it.

        The cluster must retain ``cut``, because a cut file may be from a history that was rolled back.
        """
        self._check_cut(cut)
        if not self._client.is_cut_retained(cut):
            raise DivergenceError(
                f"the cluster retains no cut at position {cut.position} with checksum {cut.checksum};"
                " it was released, or belongs to another history"
            )
        if cut.position >= self.position:
            self._load_cut(cut)

    def advance(self, until: int | None = None) -> int:
        """Applies the changes up to ``until``, by default all that are committed now, and returns the position."""
        if until is not None and until <= self.position:
            return self.position
        for batch in self._client.stream_changes(self.position, until=until):
            cluster_id, last_position, _ = str(self._client.history_token).split(":")
            self._check_cluster_id(cluster_id)
            until = until or int(last_position)
            changes = self._select_own_rows(batch.table.select(_CHANGE_COLUMNS))
            if changes.num_rows > 0:
                self._pending.append(changes.rename_columns([*_ROW_COLUMNS, "removed"]))
                self._pending_row_count += changes.num_rows
            self.position = batch.position
            # A merge reads the whole book, so it waits for as many changes as the book has rows.
            is_merge_due = self._pending_row_count >= max(_MIN_MERGED_CHANGE_COUNT, self._rows.num_rows)
            if is_merge_due or len(self._pending) >= _MAX_PENDING_BATCH_COUNT:
                self._merge_pending()
            if self.position >= until:
                break
        return self.position

    def to_table(self) -> pa.Table:
        """Returns ``account_id``, ``instrument_id``, ``quantity`` and ``cash`` of all rows, in key order."""
        self._merge_pending()
        return _sort_by_key(self._rows)

    def read_positions(self, account_id: int) -> Positions:
        """Returns the rows of one account, in instrument order."""
        (slice_index,) = compute_slices(np.array([account_id], np.uint64), self._slice_count).tolist()
        if slice_index not in self.slices:
            raise ValueError(f"account {account_id} belongs to slice {slice_index}, but the book holds {self.slices}")
        tables = [table.filter(pc.equal(table["account_id"], account_id)) for table in (self._rows, *self._pending)]
        return Positions(self.position, sorted(PositionRow(**row) for row in _sum_by_key(tables).to_pylist()))

    def verify(self, cut: Cut) -> None:
        """Advances to ``cut`` and raises ``DivergenceError`` unless every row equals that of the cut."""
        if cut.position < self.position:
            raise ValueError(f"cut position {cut.position} is below the book's position {self.position}")
        self._check_cut(cut)
        self.advance(cut.position)
        if not self.to_table().equals(_convert_cut(cut)):
            raise DivergenceError(f"the live book differs from the cut at position {cut.position}")

    def create_snapshot(self, request_id: str | None = None, *, marks_version: str | None = None) -> Snapshot:
        """Places a cut, advances to it, and compares the summaries of the slices with two voters and two copies.

        Workers that use one ``request_id`` share the position. The rows are downloaded if the book is beyond it, if
        accounts or reference data have changed since the book's last cut, or, with a warning, if its rows differ.
        """
        receipt, time, marks_version = self._client.request_snapshot(request_id, marks_version, self._requested_slices)
        self._check_cluster_id(receipt.cluster_id)
        if self._matches_receipt(receipt):
            tables = [self._rows, *self._pending]
            return Snapshot(receipt, time, marks_version, self._cut, lambda: _sort_by_key(_sum_by_key(tables)))
        cut = self._client.get_cut(receipt.position, slices=self._requested_slices)
        rows = self._load_cut(cut) if cut.position >= self.position else _convert_cut(cut)
        return Snapshot(receipt, time, marks_version, cut, lambda: rows)

    def _matches_receipt(self, receipt: SnapshotReceipt) -> bool:
        if (
            self._tracker is None
            or receipt.position < self.position
            or receipt.slice_count != self._slice_count
            or receipt.reference_hash != self._cut.reference_hash
        ):
            return False
        self.advance(receipt.position)
        self._summarize_pending()
        for index, own, expected in zip(self.slices, self._tracker.summaries, receipt.summaries, strict=True):
            # The membership digest also differs after any change of an account, which the stream lacks.
            if (own.row_count, own.row_digest) != (expected.row_count, expected.row_digest):
                message = f"slice {index} of the live book differs from the cluster at position {self.position}"
                warnings.warn(f"{message}, so the book reloads", RuntimeWarning, stacklevel=3)
        return self._tracker.summaries == receipt.summaries

    def _load_cut(self, cut: Cut) -> pa.Table:
        rows = _convert_cut(cut)
        self._tracker = (
            SummaryTracker(rows, cut.decode_instrument_columns(), cut.slices, cut.slice_count, cut.summaries)
            if cut.summaries
            else None
        )
        self._cut, self._rows, self.position = cut, rows, cut.position
        self.slices, self._slice_count = cut.slices, cut.slice_count
        self._pending: list[pa.Table] = []
        self._pending_row_count = self._summarized_batch_count = 0
        return rows

    def _select_own_rows(self, table: pa.Table) -> pa.Table:
        if len(self.slices) == self._slice_count:
            return table
        slice_indices = compute_slices(table["account_id"].to_numpy().astype(np.uint64), self._slice_count)
        is_own = (slice_indices >= self.slices.start) & (slice_indices < self.slices.stop)
        return table.take(wrap_values(pa.int64(), np.flatnonzero(is_own)))

    def _summarize_pending(self) -> None:
        if self._tracker is not None and len(self._pending) > self._summarized_batch_count:
            self._tracker.add_changes(pa.concat_tables(self._pending[self._summarized_batch_count :]))
        self._summarized_batch_count = len(self._pending)

    def _check_cut(self, cut: Cut) -> None:
        self._check_cluster_id(cut.cluster_id)
        expected_count = self._slice_count if self._requested_slices else cut.slice_count
        if (cut.slices, cut.slice_count) != (self._requested_slices or range(expected_count), expected_count):
            raise ValueError(f"the live book holds the slices of {self.slices}, but the cut those of {cut.slices}")

    def _merge_pending(self) -> None:
        self._summarize_pending()
        self._rows, self._pending, self._pending_row_count = _sum_by_key([self._rows, *self._pending]), [], 0
        self._summarized_batch_count = 0

    def _check_cluster_id(self, cluster_id: object) -> None:
        if str(cluster_id) != str(self._cluster_id):
            raise DivergenceError(f"the live book belongs to cluster {self._cluster_id}, not {cluster_id}")


def _convert_cut(cut: Cut) -> pa.Table:
    types = (CHANGE_SCHEMA.field(name).type for name in _CHANGE_COLUMNS)
    return cut.to_table().select(_ROW_COLUMNS).cast(pa.schema(zip(_ROW_COLUMNS, types, strict=False)))


def _sort_by_key(table: pa.Table) -> pa.Table:
    return table.sort_by([(key, "ascending") for key in _KEYS])


def _sum_by_key(tables: list[pa.Table]) -> pa.Table:
    """Adds changes to the rows of the first table. A row is zero when it is removed, so the sums stay valid."""
    if len(tables) == 1:
        return tables[0]
    sums = (
        pa.concat_tables(tables, promote_options="default")
        .group_by(_KEYS, use_threads=False)
        .aggregate([("quantity", "sum"), ("cash", "sum"), ("removed", "last")])
    )
    existing = sums.filter(pc.invert(pc.fill_null(sums["removed_last"], False)))
    return existing.select([*_KEYS, "quantity_sum", "cash_sum"]).rename_columns(_ROW_COLUMNS)
