"""Submits tables in order, each row once."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice
from queue import SimpleQueue
from typing import Any
from uuid import uuid4

import pyarrow as pa

from ruthven._frames import TABLE_MEDIA_TYPE, Batch, convert_frame, encode_batches, encode_frame
from ruthven._transport import Body, Response, Transport
from ruthven.errors import InputError, RequestError, RuthvenError
from ruthven.results import Results, parse_results, parse_single_result

_CHECK_THREAD_COUNT = 6
# A replica closes the connection instead of reading a longer body, which would look like a failure.
_MAX_MARKS_BYTES = 12 << 20
_INPUT_ERROR_CODES = frozenset({"malformed_request", "too_large"})


class TableWriter:
    """Numbers its requests and sends one at a time, so the cluster recognizes a retry and keeps the order."""

    def __init__(
        self,
        open_transport: Callable[[], Transport],
        format_url: Callable[[str, dict[str, object]], str],
        parse_answer: Callable[[Response], Any],
    ) -> None:
        self.transport = open_transport()
        self._open_transport = open_transport
        self._format_url = format_url
        self._parse_answer = parse_answer
        self._client_id = str(uuid4())
        self._process_id = os.getpid()
        self._request_count = 0

    def submit_table(self, kind: str, frame: object) -> Results:
        """A replica checks a request before it applies any row, so a table of several requests first has a dry run."""
        path = f"/v1/tables/{kind}"
        batches = encode_batches(convert_frame(frame))
        checked = list(islice(batches, 2))
        if len(checked) > 1:
            checked = self._check_batches(path, chain(checked, batches))
        return Results(self._submit_batch(path, batch) for batch in checked)

    def load_marks(self, marks: object, exchange_rates: object, parameters: dict[str, object]) -> Results:
        body = Body(TABLE_MEDIA_TYPE, encode_frame(marks) + encode_frame(exchange_rates))
        if len(body.contents) > _MAX_MARKS_BYTES:
            raise InputError(f"the marks take {len(body.contents)} bytes; the limit is {_MAX_MARKS_BYTES}")
        return parse_single_result(self._send_request("/v1/tables/marks", parameters, body))

    def _send_request(self, path: str, parameters: dict[str, object], body: Body, *, is_first: bool = True) -> Any:
        """Raises ``InputError`` only if nothing can have applied: for the first attempt of the first request."""
        try:
            url = self._format_url(path, parameters)
            is_ordered = "sequence" in parameters
            answer = self.transport.send_request(url, body, self._parse_answer, numbers_attempts=is_ordered)
        except RequestError as error:
            is_unapplied = is_first and self.transport.sent_attempt_count == 1
            raise (_convert_error(error) if is_unapplied else error) from None
        self.transport.select_leader()
        return answer

    def _check_batches(self, path: str, batches: Iterable[Batch]) -> list[Batch]:
        """Spreads the dry runs over the voters, while this thread encodes the next batches.

        Returns the commands that the voters have encoded, or else the batch itself.
        """
        transports = [self._open_transport() for _ in range(_CHECK_THREAD_COUNT)]
        idle_transports: SimpleQueue[Transport] = SimpleQueue()
        for index, transport in enumerate(transports):
            for _ in range(index):
                transport.select_next_replica()
            idle_transports.put(transport)

        def check_batch(batch: Batch) -> Batch:
            url = self._format_url(path, {"dry_run": 1, "first_row": batch.first_row})
            transport = idle_transports.get()
            try:
                headers, commands = transport.send_request(url, Body(batch.media_type, batch.body), lambda value: value)
                return Batch(batch.first_row, commands, headers["Content-Type"]) if commands else batch
            except RequestError as error:
                raise _convert_error(error) from None
            finally:
                idle_transports.put(transport)

        executor = ThreadPoolExecutor(_CHECK_THREAD_COUNT)
        try:
            return list(executor.map(check_batch, batches))
        finally:
            executor.shutdown(cancel_futures=True)
            for transport in transports:
                transport.close()

    def _submit_batch(self, path: str, batch: Batch) -> pa.RecordBatch:
        if self._process_id != os.getpid():
            self._client_id, self._process_id = str(uuid4()), os.getpid()
        self._request_count += 1
        parameters = {"client_id": self._client_id, "sequence": self._request_count, "first_row": batch.first_row}
        try:
            return parse_results(
                self._send_request(path, parameters, Body(batch.media_type, batch.body), is_first=batch.first_row == 0)
            )
        except RuthvenError as error:
            if not isinstance(error, InputError):
                error.add_note(
                    f"The cluster decided the first {batch.first_row} rows, and possibly some that follow them. "
                    "Submit the same table again to get every result."
                )
            raise


def _convert_error(error: RequestError) -> RuthvenError:
    return InputError(error.message) if error.code in _INPUT_ERROR_CODES else error
