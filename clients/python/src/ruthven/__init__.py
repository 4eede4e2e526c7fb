"""Verified cuts and position reads from a Ruthven cluster."""

from ruthven.client import Client, PositionRow, Positions
from ruthven.cut import Cut
from ruthven.errors import ConfigError, CorruptCutError, RequestError, RuthvenError, UnavailableError
from ruthven.records import Account, ExchangeRate, Instrument, Source

__all__ = [
    "Account",
    "Client",
    "ConfigError",
    "CorruptCutError",
    "Cut",
    "ExchangeRate",
    "Instrument",
    "PositionRow",
    "Positions",
    "RequestError",
    "RuthvenError",
    "Source",
    "UnavailableError",
]
