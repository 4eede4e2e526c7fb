"""Submits tables in order, each row once."""

import os
from collections.abc import Callable
from typing import Any
from uuid import uuid4

import pyarrow as pa

from ruthven._frames import Batch, convert_frame, encode_batches
from ruthven._transport import Body, Response, Transport
from ruthven.errors import InputError, RequestError, RuthvenError
from ruthven.results import Results, parse_results

_MEDIA_TYPE = "application/vnd.ruthven.table"
_INPUT_ERROR_CODES = frozenset({"malformed_request", "too_large"})


class TableWriter:
    """Numbers its requests and sends one at a time, so the cluster recognizes a retry and keeps the order."""

    def __init__(
        self,
        transport: Transport,
        format_url: Callable[[str, dict[str, object]], str],
        parse_answer: Callable[[Response], Any],
    ) -> None:
        self.transport = transport
        self._format_url = format_url
        self._parse_answer = parse_answer
        self._client_id = str(uuid4())
        self._process_id = os.getpid()
        self._request_count = 0

    def submit_table(self, kind: str, frame: object) -> Results:
        """A replica checks a request before it applies any row, so a table of several requests first has a dry run."""
        path = f"/v1/tables/{kind}"
        batches = list(encode_batches(convert_frame(frame)))
        for batch in batches if len(batches) > 1 else []:
            self.send_checked(path, {"dry_run": 1, "first_row": batch.first_row}, batch.body)
        return Results(self._submit_batch(path, batch) for batch in batches)

    def send_checked(self, path: str, parameters: dict[str, object], body: bytes, *, is_first: bool = True) -> Any:
        """Raises ``InputError`` only if nothing can have applied: for the first attempt of the first request."""
        try:
            url = self._format_url(path, parameters)
            answer = self.transport.send_request(url, Body(_MEDIA_TYPE, body), self._parse_answer)
        except RequestError as error:
            is_unapplied = "dry_run" in parameters or (is_first and self.transport.sent_attempt_count == 1)
            if error.code in _INPUT_ERROR_CODES and is_unapplied:
                raise InputError(error.message) from None
            raise
        self.transport.select_leader()
        return answer

    def _submit_batch(self, path: str, batch: Batch) -> pa.RecordBatch:
        if self._process_id != os.getpid():
            self._client_id, self._process_id = str(uuid4()), os.getpid()
        self._request_count += 1
        parameters = {"client_id": self._client_id, "sequence": self._request_count, "first_row": batch.first_row}
        try:
            return parse_results(self.send_checked(path, parameters, batch.body, is_first=batch.first_row == 0))
        except RuthvenError as error:
            if not isinstance(error, InputError):
                error.add_note(
                    f"The cluster decided the first {batch.first_row} rows, and possibly some that follow them. "
                    "Submit the same table again to get every result."
                )
            raise
