"""Values decoded rows at their marks and assembles the Arrow table."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ruthven._arrow import wrap_values
from ruthven._columns import Instruments, Marks
from ruthven._int128 import NARROW_PRECISION, DecimalColumn, FactorTable, Indices, Product
from ruthven._rows import Rows
from ruthven.errors import CorruptCutError

# A cash exponent is at most 15, and a profit has at most 3 x 18 decimals.
_POWERS_OF_TEN = FactorTable([10**exponent for exponent in range(15 + 54 + 1)])


class TableBuilder:
    """Fills one buffer per column, a chunk at a time, so the intermediate arrays stay in the CPU cache.

    An Arrow column has one scale, so each value is rescaled to the highest that any instrument needs.
    """

    def __init__(self, instruments: Instruments, marks: Marks, row_count: int) -> None:
        self._instruments = instruments
        self._lookup = _InstrumentLookup(instruments.ids)
        marked_indices = self._lookup.find_indices(marks.instrument_ids)
        self._has_mark = np.zeros(len(instruments.ids), np.bool_)
        self._has_mark[marked_indices] = True
        prices, mark_scales = np.zeros(len(instruments.ids), object), np.zeros(len(instruments.ids), np.int64)
        prices[marked_indices], mark_scales[marked_indices] = marks.prices
        unit_scales = instruments.quantity_scales + instruments.multipliers.scales
        cash_scales = unit_scales + instruments.price_scales
        value_scales = unit_scales + mark_scales

        self._row_count = 0
        self._account_ids = np.empty(row_count, np.int32)
        self._instrument_ids = np.empty(row_count, np.int32)
        self._instrument_indices = np.empty(row_count, np.int32)
        self._is_flat = np.empty(row_count, np.bool_)
        self._quantity = DecimalColumn(row_count, int(instruments.quantity_scales.max(initial=0)))
        self._cash = DecimalColumn(row_count, int(cash_scales.max(initial=0)))
        self._profit = DecimalColumn(row_count, int(value_scales.max(initial=self._cash.scale)))

        self._quantity_exponents = self._quantity.scale - instruments.quantity_scales
        self._cash_exponents = self._cash.scale - cash_scales
        unit_values = prices * instruments.multipliers.unscaled.astype(object)
        self._unit_values = FactorTable(unit_values * _POWERS_OF_TEN.exact[self._profit.scale - value_scales])
        mark_scale = int(mark_scales.max(initial=0))
        rescaled = FactorTable(prices * _POWERS_OF_TEN.exact[mark_scale - mark_scales])
        self._marks = wrap_values(
            pa.decimal128(NARROW_PRECISION, mark_scale), np.column_stack([rescaled.low, rescaled.high]), self._has_mark
        )

    def append_rows(self, rows: Rows) -> None:
        target = slice(self._row_count, self._row_count + len(rows.account_ids))
        self._row_count = target.stop
        indices = self._lookup.find_indices(rows.instrument_ids)
        self._account_ids[target] = rows.account_ids
        self._instrument_ids[target] = rows.instrument_ids
        self._instrument_indices[target] = indices
        self._is_flat[target] = rows.quantities.low == 0

        quantity = Product(rows.quantities, _POWERS_OF_TEN, self._quantity_exponents.take(indices))
        cash = Product(rows.cash_mantissas, _POWERS_OF_TEN, rows.cash_exponents + self._cash_exponents.take(indices))
        rescaled_cash = cash._replace(indices=cash.indices + (self._profit.scale - self._cash.scale))
        self._quantity.store_sums(target, [quantity])
        self._cash.store_sums(target, [cash])
        self._profit.store_sums(target, [rescaled_cash, Product(rows.quantities, self._unit_values, indices)])

    def build_table(self) -> pa.Table:
        indices = wrap_values(pa.int32(), self._instrument_indices)
        # Arrow releases the GIL for a whole column.
        with ThreadPoolExecutor() as executor:
            symbols, currencies, marks = executor.map(
                lambda values: pc.take(values, indices),
                [self._instruments.symbols, self._instruments.currencies, self._marks],
            )
        has_profit = self._has_mark[self._instrument_indices] | self._is_flat if marks.null_count else None
        columns = {
            "account_id": wrap_values(pa.int32(), self._account_ids),
            "instrument_id": wrap_values(pa.int32(), self._instrument_ids),
            "symbol": symbols,
            "currency": currencies,
            "quantity": self._quantity.to_array(),
            "cash": self._cash.to_array(),
            "mark": marks,
            "profit": self._profit.to_array(has_profit),
        }
        return pa.Table.from_arrays(list(columns.values()), list(columns))


class _InstrumentLookup:
    """Looks in a direct-mapped table first, because a binary search per row would dominate the conversion."""

    def __init__(self, ascending_ids: Indices) -> None:
        # The sentinel is above every ID, so a binary search never returns an index out of range.
        self._ids = np.append(ascending_ids, 2**63 - 1)
        self._slots = np.zeros(1 << (16 * len(self._ids)).bit_length(), np.min_scalar_type(len(self._ids)))
        self._slots[self._ids[:-1] & (len(self._slots) - 1)] = np.arange(len(ascending_ids))

    def find_indices(self, instrument_ids: Indices) -> Indices:
        indices: Indices = self._slots.take(instrument_ids & (len(self._slots) - 1)).astype(np.int64)
        misses = np.flatnonzero(self._ids.take(indices) != instrument_ids)
        indices[misses] = np.searchsorted(self._ids, instrument_ids[misses])
        if np.any(self._ids[indices[misses]] != instrument_ids[misses]):
            raise CorruptCutError("a row or mark refers to an instrument that the cut does not define")
        return indices
