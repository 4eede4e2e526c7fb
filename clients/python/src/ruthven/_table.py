"""Values decoded rows at their marks and assembles the Arrow table."""

from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ruthven._int128 import NARROW_PRECISION, FactorTable, Indices, Product, sum_products
from ruthven._reader import EXACT
from ruthven._rows import Rows
from ruthven.errors import CorruptCutError
from ruthven.records import Instrument

# A cash exponent is at most 15, and a profit has at most 3 x 18 decimals.
_POWERS_OF_TEN = FactorTable([10**exponent for exponent in range(15 + 54 + 1)])


class TableBuilder:
    """An Arrow column has one scale, so each value is rescaled to the highest that any instrument needs."""

    def __init__(self, instruments: Sequence[Instrument], marks_by_id: Mapping[int, Decimal]) -> None:
        marks = [marks_by_id.get(instrument.instrument_id) for instrument in instruments]
        mark_scales = _get_scales(mark or Decimal(0) for mark in marks)
        multiplier_scales = _get_scales(instrument.multiplier for instrument in instruments)
        price_scales = np.array([instrument.price_scale for instrument in instruments], np.int64)
        self._quantity_scales = np.array([instrument.quantity_scale for instrument in instruments], np.int64)
        self._cash_scales = self._quantity_scales + multiplier_scales + price_scales
        value_scales = self._quantity_scales + multiplier_scales + mark_scales
        self._quantity_scale = int(self._quantity_scales.max(initial=0))
        self._cash_scale = int(self._cash_scales.max(initial=0))
        self._profit_scale = int(value_scales.max(initial=self._cash_scale))

        self._ids = np.array([instrument.instrument_id for instrument in instruments], np.int64)
        self._index_hints = np.zeros(1 << (16 * len(instruments)).bit_length(), np.int32)
        self._index_hints[self._ids & (len(self._index_hints) - 1)] = np.arange(len(instruments))
        self._symbols = pa.array([instrument.symbol for instrument in instruments], pa.string())
        self._currencies = pa.array([instrument.currency for instrument in instruments], pa.string())
        self._marks = pa.array(marks, pa.decimal128(NARROW_PRECISION, int(mark_scales.max(initial=0))))
        self._unit_values = FactorTable(
            [
                int(
                    EXACT.scaleb(
                        EXACT.multiply(mark or 0, instrument.multiplier), self._profit_scale - instrument.quantity_scale
                    )
                )
                for instrument, mark in zip(instruments, marks, strict=True)
            ]
        )

    def build_table(self, chunks: Iterable[Rows]) -> pa.Table:
        """Converts one chunk at a time, so the intermediate arrays stay in the CPU cache."""
        return pa.concat_tables(map(self._convert_chunk, chunks), promote_options="permissive")

    def _convert_chunk(self, rows: Rows) -> pa.Table:
        indices = self._find_instruments(rows.instrument_ids)
        cash_exponents = rows.cash_exponents - self._cash_scales[indices]
        quantity = Product(rows.quantities, _POWERS_OF_TEN, self._quantity_scale - self._quantity_scales[indices])
        cash = Product(rows.cash_mantissas, _POWERS_OF_TEN, cash_exponents + self._cash_scale)
        rescaled_cash = Product(rows.cash_mantissas, _POWERS_OF_TEN, cash_exponents + self._profit_scale)
        market_value = Product(rows.quantities, self._unit_values, indices)

        marks = self._marks.take(indices)
        profits = sum_products([rescaled_cash, market_value], self._profit_scale)
        if marks.null_count:
            profits = pc.if_else(
                pc.or_(marks.is_valid(), rows.quantities.low == 0), profits, pa.scalar(None, profits.type)
            )
        return pa.table(
            {
                "account_id": rows.account_ids.astype(np.int32),
                "instrument_id": rows.instrument_ids.astype(np.int32),
                "symbol": self._symbols.take(indices),
                "currency": self._currencies.take(indices),
                "quantity": sum_products([quantity], self._quantity_scale),
                "cash": sum_products([cash], self._cash_scale),
                "mark": marks,
                "profit": profits,
            }
        )

    def _find_instruments(self, instrument_ids: Indices) -> Indices:
        """Looks in a direct-mapped table first, because a binary search per row would dominate the conversion."""
        indices: Indices = self._index_hints[instrument_ids & (len(self._index_hints) - 1)].astype(np.int64)
        misses = np.flatnonzero(self._ids[indices] != instrument_ids)
        indices[misses] = np.searchsorted(self._ids, instrument_ids[misses])
        if np.any(self._ids.take(indices[misses], mode="clip") != instrument_ids[misses]):
            raise CorruptCutError("a row refers to an instrument that the cut does not define")
        return indices


def _get_scales(values: Iterable[Decimal]) -> Indices:
    return np.array([-int(value.as_tuple().exponent) for value in values], np.int64)
