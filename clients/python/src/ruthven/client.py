"""The client of a cluster's HTTP API."""

import json
import os
from decimal import Decimal
from threading import RLock
from typing import Any, NamedTuple, Self
from urllib.parse import urlencode
from uuid import uuid4

from ruthven._config import find_config_file
from ruthven._transport import Transport
from ruthven.cut import Cut
from ruthven.errors import CorruptCutError


class PositionRow(NamedTuple):
    account_id: int
    instrument_id: int
    quantity: Decimal
    cash: Decimal


class Positions(NamedTuple):
    """The ``rows`` of one account at the log position ``position``."""

    position: int
    rows: list[PositionRow]


class Client:
    """A blocking client that retries across replicas for ``timeout`` seconds. Threads may share it; calls run serially.

    It belongs to the first cluster that answers, and the positions of its reads never decrease.
    """

    def __init__(self, config_file: str | os.PathLike[str] | None = None, *, timeout: float = 30.0) -> None:
        """Reads ``config_file``, or else the file that ``RUTHVEN_CONFIG`` names."""
        path = find_config_file(config_file)
        self._session = Transport(path, timeout)
        self._bulk = Transport(path, timeout)
        self._lock = RLock()
        self._cluster_id = self._session.config.cluster_id
        self._watermark = {"min_position": 0, "min_term": 0}

    def read_positions(self, account_id: int, instrument_id: int | None = None) -> Positions:
        """Reads an account, or one row, at a position that includes every fill acknowledged before the call."""
        answer = self._request_json("/v1/positions", {"account_id": account_id, "instrument_id": instrument_id})
        rows = [
            PositionRow(row["account_id"], row["instrument_id"], Decimal(row["quantity"]), Decimal(row["cash"]))
            for row in answer["rows"]
        ]
        return Positions(answer["position"], rows)

    def create_cut(self, *, request_id: str | None = None, marks_version: str | None = None) -> Cut:
        """Takes, downloads and verifies a cut. A repeated ``request_id`` returns the same cut."""
        body = {"request_id": request_id or str(uuid4()), "marks_version": marks_version or ""}
        with self._lock:
            created = self._request_json("/v1/cuts", {}, body)
            # The session is now with the leader, whose link carries the fills.
            if self._bulk.replica_index == self._session.replica_index:
                self._bulk.select_next_replica()
            return self.get_cut(created["position"], checksum=created["checksum"])

    def get_cut(self, position: int, *, checksum: str | None = None) -> Cut:
        """Downloads and verifies the retained cut at ``position``, which must have ``checksum`` if that is given."""

        def verify_cut(data: bytes) -> Cut:
            cut = Cut(data)
            if cut.position != position or checksum not in (None, cut.checksum):
                raise CorruptCutError(f"expected position {position} and checksum {checksum}, received {cut}")
            return cut

        with self._lock:
            return self._bulk.send_request(self._format_url(f"/v1/cuts/{position:d}", {}), None, verify_cut)

    def close(self) -> None:
        with self._lock:
            self._session.close()
            self._bulk.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _request_json(self, path: str, parameters: dict[str, object], body: dict[str, str] | None = None) -> Any:
        with self._lock:
            answer = self._session.send_request(self._format_url(path, parameters | self._watermark), body, json.loads)
            self._cluster_id = answer["cluster_id"]
            if answer["position"] > self._watermark["min_position"]:
                self._watermark = {"min_position": answer["position"], "min_term": answer.get("term", 0)}
            return answer

    def _format_url(self, path: str, parameters: dict[str, object]) -> str:
        values = {"cluster_id": self._cluster_id, **parameters}
        return f"{path}?{urlencode({name: value for name, value in values.items() if value is not None})}"
