"""A copy of all rows that follows the change stream."""

import pyarrow as pa
import pyarrow.compute as pc

from ruthven.changes import CHANGE_SCHEMA
from ruthven.client import Client, PositionRow, Positions
from ruthven.cut import Cut
from ruthven.errors import DivergenceError

_KEYS = ["account_id", "instrument_id"]
_CHANGE_COLUMNS = [*_KEYS, "quantity_change", "cash_change", "removed"]
_ROW_COLUMNS = list(PositionRow._fields)
_MIN_MERGED_CHANGE_COUNT = 100_000
_MAX_PENDING_BATCH_COUNT = 4096


class LiveBook:
    """Starts from ``cut`` and moves only in ``advance`` and ``verify``, so each read shows exactly ``position``.

    It is not thread-safe. A call that raises leaves it at a valid position.
    """

    def __init__(self, client: Client, cut: Cut) -> None:
        self._client = client
        self._cluster_id = cut.cluster_id
        self.position = 0
        self.reload(cut)

    def reload(self, cut: Cut) -> None:
        """Replaces all rows by those of ``cut``, unless the book is already beyond it.

        The cluster must retain ``cut``, because a cut file may be from a history that was rolled back.
        """
        self._check_cluster_id(cut.cluster_id)
        if not self._client.is_cut_retained(cut):
            raise DivergenceError(
                f"the cluster retains no cut at position {cut.position} with checksum {cut.checksum};"
                " it was released, or belongs to another history"
            )
        if cut.position >= self.position:
            self._rows, self.position = _convert_cut(cut), cut.position
            self._pending: list[pa.Table] = []
            self._pending_row_count = 0

    def advance(self, until: int | None = None) -> int:
        """Applies the changes up to ``until``, by default all that are committed now, and returns the position."""
        if until is not None and until <= self.position:
            return self.position
        for batch in self._client.stream_changes(self.position, until=until):
            cluster_id, last_position, _ = str(self._client.history_token).split(":")
            self._check_cluster_id(cluster_id)
            until = until or int(last_position)
            if batch.table.num_rows > 0:
                self._pending.append(batch.table.select(_CHANGE_COLUMNS).rename_columns([*_ROW_COLUMNS, "removed"]))
                self._pending_row_count += batch.table.num_rows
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
        return self._rows.sort_by([(key, "ascending") for key in _KEYS])

    def read_positions(self, account_id: int) -> Positions:
        """Returns the rows of one account, in instrument order."""
        tables = [table.filter(pc.equal(table["account_id"], account_id)) for table in (self._rows, *self._pending)]
        return Positions(self.position, sorted(PositionRow(**row) for row in _sum_by_key(tables).to_pylist()))

    def verify(self, cut: Cut) -> None:
        """Advances to ``cut`` and raises ``DivergenceError`` unless every row equals that of the cut."""
        if cut.position < self.position:
            raise ValueError(f"cut position {cut.position} is below the book's position {self.position}")
        self._check_cluster_id(cut.cluster_id)
        self.advance(cut.position)
        if not self.to_table().equals(_convert_cut(cut)):
            raise DivergenceError(f"the live book differs from the cut at position {cut.position}")

    def _merge_pending(self) -> None:
        self._rows, self._pending, self._pending_row_count = _sum_by_key([self._rows, *self._pending]), [], 0

    def _check_cluster_id(self, cluster_id: object) -> None:
        if str(cluster_id) != str(self._cluster_id):
            raise DivergenceError(f"the live book belongs to cluster {self._cluster_id}, not {cluster_id}")


def _convert_cut(cut: Cut) -> pa.Table:
    cut.require_all_slices("a live book")
    types = (CHANGE_SCHEMA.field(name).type for name in _CHANGE_COLUMNS)
    return cut.to_table().select(_ROW_COLUMNS).cast(pa.schema(zip(_ROW_COLUMNS, types, strict=False)))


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
