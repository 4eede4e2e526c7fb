"""The client of a cluster's HTTP API."""

import json
import os
import re
from collections.abc import Iterator
from concurrent.futures import Future
from datetime import datetime
from decimal import Decimal
from functools import partial
from threading import RLock
from typing import Any, Literal, NamedTuple, Self
from urllib.parse import urlencode
from uuid import uuid4
from weakref import WeakSet

from ruthven._config import ReplicaSelection, find_config_file
from ruthven._tasks import start_task
from ruthven._transport import Body, Response, Transport
from ruthven._voters import VoterDirectory
from ruthven._writer import TableWriter
from ruthven.changes import ChangeBatch, parse_changes
from ruthven.cut import Cut
from ruthven.errors import CorruptCutError, RequestError
from ruthven.receipts import SnapshotReceipt
from ruthven.results import Results


class PositionRow(NamedTuple):
    account_id: int
    instrument_id: int
    quantity: Decimal
    cash: Decimal


class Positions(NamedTuple):
    """The ``rows`` of one read, at the log position ``position``."""

    position: int
    rows: list[PositionRow]


class Client:
    """A blocking client that retries across replicas for ``timeout`` seconds. Threads may share it; calls run serially.

    It belongs to the first history that it sees, and the positions of its reads never decrease. After a restore or a
    rollback its calls raise ``RequestError``. A forked process may use it, and opens its own connections.
    """

    def __init__(
        self,
        config_file: str | os.PathLike[str] | None = None,
        *,
        timeout: float = 30.0,
        history_token: str | None = None,
        replica_id: int | None = None,
        site: str | None = None,
    ) -> None:
        """Reads ``config_file``, or else the file that ``RUTHVEN_CONFIG`` names.

        With the ``history_token`` of an earlier client, it accepts only a cluster that contains that history.
        It contacts only ``replica_id`` if that is given, or else the learners of ``site``, or else the voters.
        Writes never go to the learners of ``site``.
        """
        path = find_config_file(config_file)
        selection = ReplicaSelection(replica_id, site)
        voters = VoterDirectory()
        self._session = Transport(path, selection, timeout, voters)
        self._bulk = Transport(path, selection, timeout, voters)
        self._open_write_transport = partial(Transport, path, ReplicaSelection(replica_id), timeout, voters)
        self._writer: TableWriter | None = None
        self._lock = RLock()
        self._cluster_id = self._configured_cluster_id = self._session.config.cluster_id
        self._watermark = {"min_position": 0, "min_term": 0}
        if history_token is not None:
            self._extend_history(*_parse_history_token(history_token))
        _clients.add(self)

    @property
    def history_token(self) -> str | None:
        """Identifies the history of every call so far. It is ``None`` until the cluster is known."""
        with self._lock:
            if self._cluster_id is None:
                return None
            return f"{self._cluster_id}:{self._watermark['min_position']}:{self._watermark['min_term']}"

    def submit_fills(self, fills: object) -> Results:
        """Submits the rows of an Arrow table, a data frame or a mapping of columns, in order and each once.

        The columns are those of ``load fills``. An invalid value raises ``InputError`` before any row is applied.
        The cluster may still reject single rows, so check the results. Submitting the same rows again is safe.
        """
        return self._submit_table("fills", fills)

    def load_accounts(self, accounts: object) -> Results:
        """Defines or updates accounts: ``account_id``, ``name`` and optionally ``desk``. A null keeps its value."""
        return self._submit_table("accounts", accounts)

    def load_instruments(self, instruments: object) -> Results:
        """Defines or updates instruments: ``instrument_id``, ``symbol`` and ``multiplier``.

        ``currency``, ``price_scale`` and ``quantity_scale`` are optional, and a null keeps its value.
        """
        return self._submit_table("instruments", instruments)

    def load_attributes(self, attributes: object) -> Results:
        """Sets each column beside ``account_id`` or ``instrument_id`` as an attribute. A null removes it."""
        return self._submit_table("attributes", attributes)

    def load_marks(
        self,
        marks: object,
        marks_version: str,
        *,
        as_of: datetime | Literal["now"],
        base: str | None = None,
        exchange_rates: object = None,
    ) -> Results:
        """Loads a version of marks, whole or not at all, and returns its single result.

        ``marks`` has ``instrument_id`` or ``symbol``, and ``mark``. ``exchange_rates`` has ``from_currency``,
        ``to_currency`` and ``rate``. ``as_of`` needs a time zone. The version ``base`` supplies what both omit.
        """
        time = as_of.isoformat() if isinstance(as_of, datetime) else as_of
        with self._lock:
            return self._open_writer().load_marks(
                marks, exchange_rates, {"marks_version": marks_version, "base": base, "as_of": time}
            )

    def read_positions(
        self, account_id: int | str | None = None, instrument_id: int | str | None = None, *, desk: str | None = None
    ) -> Positions:
        """Reads the matching rows at one position that includes every fill acknowledged before the call.

        A ``str`` is an account's name or a symbol. An undefined account or instrument is an error, not an empty result.
        """
        answer = self._request_json("/v1/positions", {**_format_row_filter(account_id, instrument_id), "desk": desk})
        rows = [
            PositionRow(row["account_id"], row["instrument_id"], Decimal(row["quantity"]), Decimal(row["cash"]))
            for row in answer["rows"]
        ]
        return Positions(answer["position"], rows)

    def create_cut(
        self,
        *,
        request_id: str | None = None,
        marks_version: str | None = None,
        at_position: int | None = None,
        at_time: datetime | None = None,
        slices: range | None = None,
        cut_format: int | None = None,
    ) -> Cut:
        """Takes, downloads and verifies a cut. A repeated ``request_id`` returns the same cut.

        ``at_position``, or an ``at_time`` with a time zone, selects a past state with the marks that were live then.
        Workers that divide a cut use one ``request_id``, and each downloads its own ``slices``.
        ``cut_format`` 1 asks an unsharded cluster for the format without attributes.
        """
        _format_slices(slices)
        body = {"request_id": request_id or str(uuid4()), "marks_version": marks_version or ""}
        if cut_format is not None:
            body["cut_format"] = str(cut_format)
        if at_position is not None:
            body["at_position"] = str(at_position)
        if at_time is not None:
            body["at_time"] = at_time.isoformat()
        with self._lock:
            created = self._request_json("/v1/cuts", {}, body)
            return self.get_cut(created["position"], checksum=created["checksum"], slices=slices)

    def get_cut(self, position: int, *, checksum: str | None = None, slices: range | None = None) -> Cut:
        """Downloads and verifies the retained cut at ``position``, which must have ``checksum`` if that is given.

        With ``slices``, such as ``range(0, 64)``, it has only their accounts and rows.
        """

        def verify_cut(response: Response) -> Cut:
            cut = Cut(response.body)
            if cut.position != position or checksum not in (None, cut.checksum):
                raise CorruptCutError(f"expected position {position} and checksum {checksum}, received {cut}")
            if cut.slices != (expected_slices := slices or range(cut.slice_count)):
                raise CorruptCutError(f"expected the slices of {expected_slices}, received those of {cut.slices}")
            self._extend_history(*_parse_history_token(response.headers.get("Ruthven-History-Token", "")))
            return cut

        with self._lock:
            url = self._format_url(f"/v1/cuts/{position:d}", {"slices": _format_slices(slices)})
            return self._bulk.send_request(url, None, verify_cut)

    def request_snapshot(
        self, request_id: str | None, marks_version: str | None, slices: range | None
    ) -> tuple[SnapshotReceipt, datetime, str | None]:
        """Places a cut of format 2 for ``LiveBook.create_snapshot``. Returns its summaries, time and marks version."""
        body = {"request_id": request_id or str(uuid4()), "marks_version": marks_version or ""}
        if slices is not None:
            body["slices"] = str(_format_slices(slices))
        answer = self._request_json("/v1/snapshots", {}, body)
        receipt = SnapshotReceipt.from_bytes(bytes.fromhex(answer["receipt"]))
        return receipt, datetime.fromisoformat(answer["time"]), answer["marks_version"] or None

    def is_cut_retained(self, cut: Cut) -> bool:
        """Returns whether the log records the checksum of ``cut`` at its position."""
        page = self._request_json("/v1/cuts", {"limit": 1, "max_position": cut.position})
        return any(logged["checksum"] == cut.checksum for logged in page["cuts"])

    def stream_changes(
        self,
        after: int,
        *,
        until: int | None = None,
        account_id: int | str | None = None,
        instrument_id: int | str | None = None,
    ) -> Iterator[ChangeBatch]:
        """Yields the committed row changes above position ``after``, up to and including ``until``.

        A position is never divided between batches. An idle stream yields an empty batch about every 100 ms.
        """
        if after < 0 or (until is not None and until < after):
            raise ValueError(f"after={after} must be neither negative nor above until={until}")
        parameters = {"until": until, **_format_row_filter(account_id, instrument_id)}
        process_id = os.getpid()
        prefetch: Future[tuple[int, bytes]] | None = None
        while after != until:
            if os.getpid() != process_id:
                raise RuntimeError("a fork does not copy a stream's thread; call stream_changes again in the child")
            after, lines = prefetch.result() if prefetch else self._fetch_changes(after, parameters)
            # A stream that is behind fetches the next batch while this one is parsed and used.
            is_behind = after != until and after < self._watermark["min_position"]
            prefetch = start_task(self._fetch_changes, after, parameters) if is_behind else None
            yield ChangeBatch(after, parse_changes(lines))

    def close(self) -> None:
        with self._lock:
            for transport in self._list_transports():
                transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _list_transports(self) -> list[Transport]:
        return [self._session, self._bulk, *([self._writer.transport] if self._writer else [])]

    def _open_writer(self) -> TableWriter:
        """A client that only reads from learners needs no voter in its configuration."""
        if self._writer is None:
            self._writer = TableWriter(self._open_write_transport, self._format_url, self._parse_answer)
        return self._writer

    def _submit_table(self, kind: str, frame: object) -> Results:
        with self._lock:
            return self._open_writer().submit_table(kind, frame)

    def _request_json(self, path: str, parameters: dict[str, object], body: dict[str, str] | None = None) -> Any:
        encoded = None if body is None else Body("application/json", json.dumps(body).encode())
        with self._lock:
            return self._session.send_request(self._format_url(path, parameters), encoded, self._parse_answer)

    def _parse_answer(self, response: Response) -> Any:
        answer = json.loads(response.body)
        self._extend_history(answer["cluster_id"], answer["position"], answer.get("term", 0))
        # The leader's link carries the fills.
        self._bulk.avoid_replica(int(response.headers.get("Ruthven-Leader-Id", 0)))
        return answer

    def _fetch_changes(self, after: int, parameters: dict[str, object]) -> tuple[int, bytes]:
        with self._lock:
            url = self._format_url("/v1/changes", {"after": after, **parameters})
            return self._bulk.send_request(url, None, lambda response: self._accept_changes(response, parameters))

    def _accept_changes(self, response: Response, parameters: dict[str, object]) -> tuple[int, bytes]:
        """Replaces the names in ``parameters`` by their IDs, because a name may move while the stream runs."""
        for name, kind in (("account_name", "account"), ("symbol", "instrument")):
            if resolved_id := response.headers.get(f"Ruthven-{kind}-Id"):
                parameters.update({name: None, f"{kind}_id": resolved_id})
        self._extend_history(*_parse_history_token(response.headers["Ruthven-History-Token"]))
        self._bulk.avoid_replica(int(response.headers["Ruthven-Leader-Id"]))
        return int(response.headers["Ruthven-Position"]), response.body

    def _extend_history(self, cluster_id: str, position: int, term: int) -> None:
        """Ignores a position without a term, which identifies no history."""
        self._cluster_id = cluster_id
        if term != 0 and position > self._watermark["min_position"]:
            self._watermark = {"min_position": position, "min_term": term}

    def _reset_after_fork(self) -> None:
        """The parent keeps using the sockets, and one of its threads may have held the lock."""
        self._lock = RLock()
        for transport in self._list_transports():
            transport.abandon_connection()

    def _format_url(self, path: str, parameters: dict[str, object]) -> str:
        configured_id = self._configured_cluster_id
        if configured_id is not None and configured_id.lower() != str(self._cluster_id).lower():
            message = f"history_token belongs to cluster {self._cluster_id}, but cluster_id is set to {configured_id}"
            raise RequestError("wrong_cluster", message)
        values = {"cluster_id": self._cluster_id, **self._watermark, **parameters}
        return f"{path}?{urlencode({name: value for name, value in values.items() if value is not None})}"


def _format_row_filter(account_id: int | str | None, instrument_id: int | str | None) -> dict[str, object]:
    return {
        "account_name" if isinstance(account_id, str) else "account_id": account_id,
        "symbol" if isinstance(instrument_id, str) else "instrument_id": instrument_id,
    }


def _format_slices(slices: range | None) -> str | None:
    if slices is not None and (not slices or slices.step != 1 or slices.start < 0):
        raise ValueError(f"slices={slices} must be a non-empty range of consecutive slices from 0 upwards")
    return None if slices is None else f"{slices.start}-{slices.stop - 1}"


def _parse_history_token(token: str) -> tuple[str, int, int]:
    match = re.fullmatch(r"([0-9a-fA-F-]{36}):([0-9]+):([0-9]+)", token.strip())
    if match is None:
        raise ValueError(f"history token {token!r} does not have the format CLUSTER_ID:POSITION:TERM")
    return match[1], int(match[2]), int(match[3])


def _reset_clients_after_fork() -> None:
    for client in _clients:
        client._reset_after_fork()


_clients: WeakSet[Client] = WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_clients_after_fork)
