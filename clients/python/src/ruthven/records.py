"""The entries of a cut's reference sections."""

from datetime import date, datetime
from decimal import Decimal
from typing import NamedTuple, Self

from ruthven._reader import EXACT, Reader


class Source(NamedTuple):
    """The control totals of one source on one open trade date. Source 0 is the back office."""

    trade_date: date
    source: int
    fill_count: int
    quantity_total: Decimal
    first_position: int
    last_position: int
    last_fill_time: datetime

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        return cls(
            trade_date=reader.read_date(),
            source=reader.read_unsigned(2),
            fill_count=reader.read_varint(),
            quantity_total=EXACT.add(reader.read_int128(), reader.read_decimal()),
            first_position=reader.read_varint(),
            last_position=reader.read_varint(),
            last_fill_time=reader.read_time(),
        )


class Instrument(NamedTuple):
    instrument_id: int
    symbol: str
    currency: str
    multiplier: Decimal
    price_scale: int
    quantity_scale: int


class Account(NamedTuple):
    account_id: int
    name: str
    desk: str


class ExchangeRate(NamedTuple):
    """``rate`` is in units of ``to_currency`` per unit of ``from_currency``."""

    from_currency: str
    to_currency: str
    rate: Decimal

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        return cls(reader.read_string(), reader.read_string(), reader.read_decimal())
