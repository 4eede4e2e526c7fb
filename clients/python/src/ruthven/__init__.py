"""Verified cuts, position reads and the change stream from a Ruthven cluster."""

from ruthven.changes import ChangeBatch
from ruthven.client import Client, PositionRow, Positions
from ruthven.cut import Cut
from ruthven.errors import ConfigError, CorruptCutError, DivergenceError, RequestError, RuthvenError, UnavailableError
from ruthven.live_book import LiveBook
from ruthven.records import Account, ExchangeRate, Instrument, Source

__all__ = [
    "Account",
    "ChangeBatch",
    "Client",
    "ConfigError",
    "CorruptCutError",
    "Cut",
    "DivergenceError",
    "ExchangeRate",
    "Instrument",
    "LiveBook",
    "PositionRow",
    "Positions",
    "RequestError",
    "RuthvenError",
    "Source",
    "UnavailableError",
]
