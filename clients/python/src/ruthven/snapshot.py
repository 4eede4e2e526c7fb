"""The rows of a live book at the position of a cut; docs/snapshots.md says what they are compared with."""

from collections.abc import Callable
from datetime import datetime
from decimal import Decimal

import pyarrow as pa

from ruthven.cut import Cut
from ruthven.receipts import SnapshotReceipt
from ruthven.records import Account, ExchangeRate, Instrument


class Snapshot:
    """It does not change when its book advances. ``is_downloaded`` is true if the book could not supply the rows."""

    def __init__(
        self,
        receipt: SnapshotReceipt,
        time: datetime,
        marks_version: str | None,
        reference_cut: Cut,
        build_table: Callable[[], pa.Table],
    ) -> None:
        """``reference_cut`` has the same accounts and reference data."""
        self.receipt, self.position, self.slices = receipt, receipt.position, receipt.slices
        self.time, self.marks_version = time, marks_version
        self.is_downloaded = reference_cut.position == receipt.position
        self._reference_cut, self._build_table = reference_cut, build_table

    def to_table(self) -> pa.Table:
        """Returns ``account_id``, ``instrument_id``, ``quantity`` and ``cash`` of all rows, in key order."""
        return self._build_table()

    @property
    def instruments(self) -> list[Instrument]:
        return self._reference_cut.instruments

    @property
    def accounts(self) -> list[Account]:
        return self._reference_cut.accounts

    @property
    def marks(self) -> dict[int, Decimal]:
        """The marks by instrument ID."""
        return self._reference_cut.marks

    @property
    def exchange_rates(self) -> list[ExchangeRate]:
        return self._reference_cut.exchange_rates
