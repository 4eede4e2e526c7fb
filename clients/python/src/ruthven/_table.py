"""Values decoded rows at their marks and assembles the Arrow table."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from ruthven._arrow import wrap_values
from ruthven._columns import Accounts, Decimals, Instruments, Marks
from ruthven._int128 import NARROW_PRECISION, DecimalColumn, FactorTable, Indices, Product
from ruthven._rows import Rows
from ruthven._tasks import start_task
from ruthven.errors import CorruptCutError

# A cash exponent is at most 15, and a profit has at most 3 x 18 decimals.
_POWERS_OF_TEN = FactorTable([10**exponent for exponent in range(15 + 54 + 1)])


# Arrow refuses a result of more than 38 digits. A product has one more than its factors together, a sum one more than
# its widest term, and an integer counts as 19.
_QUANTITY = pa.decimal128(18, 8)
_MARK = pa.decimal128(19, 10)
_AMOUNT = pa.decimal128(37, 18)


class TableBuilder:
    """Fills one buffer per column, a chunk at a time, so the intermediate arrays stay in the CPU cache.

    A decimal column has the same type in every cut, unless an instrument or a value needs more digits.
    """

    def __init__(self, accounts: Accounts, instruments: Instruments, marks: Marks, row_count: int) -> None:
        self._instruments = instruments
        self._accounts = accounts
        self._account_lookup = _IdLookup("account", accounts.ids)
        self._instrument_lookup = _IdLookup("instrument", instruments.ids)
        marked_indices = self._instrument_lookup.find_indices(marks.instrument_ids)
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
        self._account_indices = np.empty(row_count, np.int32)
        self._is_flat = np.empty(row_count, np.bool_)
        self._quantity = DecimalColumn(
            row_count, _QUANTITY.precision, int(instruments.quantity_scales.max(initial=_QUANTITY.scale))
        )
        self._cash = DecimalColumn(row_count, _AMOUNT.precision, int(cash_scales.max(initial=_AMOUNT.scale)))
        self._profit = DecimalColumn(row_count, _AMOUNT.precision, int(value_scales.max(initial=self._cash.scale)))

        self._quantity_exponents = self._quantity.scale - instruments.quantity_scales
        self._cash_exponents = self._cash.scale - cash_scales
        unit_values = prices * instruments.multipliers.unscaled.astype(object)
        self._unit_values = FactorTable(unit_values * _POWERS_OF_TEN.exact[self._profit.scale - value_scales])
        self._marks = _convert_decimals(Decimals(prices, mark_scales), _MARK, self._has_mark)
        self._multipliers = _convert_decimals(instruments.multipliers, _QUANTITY)

    def append_rows(self, rows: Rows) -> None:
        target = slice(self._row_count, self._row_count + len(rows.account_ids))
        self._row_count = target.stop
        indices = self._instrument_lookup.find_indices(rows.instrument_ids)
        self._account_ids[target] = rows.account_ids
        self._instrument_ids[target] = rows.instrument_ids
        self._instrument_indices[target] = indices
        self._account_indices[target] = self._account_lookup.find_indices(rows.account_ids.astype(np.int64))
        self._is_flat[target] = rows.quantities.low == 0

        quantity = Product(rows.quantities, _POWERS_OF_TEN, self._quantity_exponents.take(indices))
        cash = Product(rows.cash_mantissas, _POWERS_OF_TEN, rows.cash_exponents + self._cash_exponents.take(indices))
        rescaled_cash = cash._replace(indices=cash.indices + (self._profit.scale - self._cash.scale))
        self._quantity.store_sums(target, [quantity])
        self._cash.store_sums(target, [cash])
        self._profit.store_sums(target, [rescaled_cash, Product(rows.quantities, self._unit_values, indices)])

    def build_table(self, *, needs_sorting: bool) -> pa.Table:
        """``needs_sorting`` merges runs of rows that are each in key order and share no account."""
        instruments = wrap_values(pa.int32(), self._instrument_indices)
        accounts = wrap_values(pa.int32(), self._account_indices)
        by_instrument = [self._instruments.symbols, self._instruments.currencies, self._marks, self._multipliers]
        by_account = [self._accounts.names, self._accounts.desks]
        # Arrow releases the GIL for a whole column.
        tasks = [start_task(pc.take, column, instruments) for column in by_instrument]
        tasks += [start_task(pc.take, column, accounts) for column in by_account]
        symbols, currencies, marks, multipliers, account_names, desks = (task.result() for task in tasks)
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
            "account_name": account_names,
            "desk": desks,
            "multiplier": multipliers,
        }
        for attributes, indices in ((self._accounts.attributes, accounts), (self._instruments.attributes, instruments)):
            columns |= {name: pc.take(values, indices) for name, values in attributes.items()}
        if needs_sorting:
            order = wrap_values(pa.int64(), np.argsort(self._account_ids, kind="stable"))
            sort_tasks = {name: start_task(pc.take, column, order) for name, column in columns.items()}
            columns = {name: task.result() for name, task in sort_tasks.items()}
        return pa.Table.from_arrays(list(columns.values()), list(columns))


def _convert_decimals(
    values: Decimals, standard_type: pa.Decimal128Type, is_valid: NDArray[np.bool_] | None = None
) -> pa.Array:
    scale = int(values.scales.max(initial=standard_type.scale))
    rescaled = FactorTable(values.unscaled.astype(object) * _POWERS_OF_TEN.exact[scale - values.scales])
    fits = np.abs(rescaled.exact).max(initial=0) < 10**standard_type.precision
    data_type = pa.decimal128(standard_type.precision if fits else NARROW_PRECISION, scale)
    return wrap_values(data_type, np.column_stack([rescaled.low, rescaled.high]), is_valid)


class _IdLookup:
    """Looks in a direct-mapped table first, because a binary search per row would dominate the conversion."""

    def __init__(self, kind: str, ascending_ids: Indices) -> None:
        self._kind = kind
        # The sentinel is above every ID, so a binary search never returns an index out of range.
        self._ids = np.append(ascending_ids, 2**63 - 1)
        self._slots = np.zeros(1 << (16 * len(self._ids)).bit_length(), np.min_scalar_type(len(self._ids)))
        self._slots[self._ids[:-1] & (len(self._slots) - 1)] = np.arange(len(ascending_ids))

    def find_indices(self, ids: Indices) -> Indices:
        indices: Indices = self._slots.take(ids & (len(self._slots) - 1)).astype(np.int64)
        misses = np.flatnonzero(self._ids.take(indices) != ids)
        indices[misses] = np.searchsorted(self._ids, ids[misses])
        if np.any(self._ids[indices[misses]] != ids[misses]):
            raise CorruptCutError(f"a row or mark refers to an {self._kind} that the cut does not define")
        return indices
