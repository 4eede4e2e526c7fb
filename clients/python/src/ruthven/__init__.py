"""Writes, verified cuts, position reads and the change stream of a Ruthven cluster."""

from ruthven.changes import ChangeBatch
from ruthven.client import Client, PositionRow, Positions
from ruthven.cut import Cut
from ruthven.errors import (
    ConfigError,
    CorruptCutError,
    DivergenceError,
    InputError,
    RejectedError,
    RequestError,
    RuthvenError,
    UnavailableError,
)
from ruthven.live_book import LiveBook
from ruthven.receipts import SnapshotReceipt, combine_receipts
from ruthven.records import Account, ExchangeRate, Instrument, Source
from ruthven.results import Results
from ruthven.snapshot import Snapshot

__all__ = [
    "Account",
    "ChangeBatch",
    "Client",
    "ConfigError",
    "CorruptCutError",
    "Cut",
    "DivergenceError",
    "ExchangeRate",
    "InputError",
    "Instrument",
    "LiveBook",
    "PositionRow",
    "Positions",
    "RejectedError",
    "RequestError",
    "Results",
    "RuthvenError",
    "Snapshot",
    "SnapshotReceipt",
    "Source",
    "UnavailableError",
    "combine_receipts",
]
