"""The division of a table into requests."""

import struct

import pyarrow as pa
import pytest

from ruthven import InputError
from ruthven._frames import encode_batches


def list_row_counts(columns: dict[str, list[str | None]]) -> list[int]:
    batches = list(encode_batches(pa.table(columns)))
    assert all(len(batch.body) <= 2 << 20 for batch in batches)
    return [struct.unpack_from("<i", batch.body)[0] for batch in batches]


def test_group_stays_in_one_request() -> None:
    assert list_row_counts({"group_id": [*[None] * 16_380, *["g"] * 5]}) == [16_380, 5]
    assert list_row_counts({"group_id": [*[None] * 16_380, *["g"] * 4, "h"]}) == [16_384, 1]
    assert list_row_counts({"group_id": [None] * 16_385}) == [16_384, 1]
    with pytest.raises(InputError, match=r"row 1: column group_id .*'g'"):
        list_row_counts({"group_id": [None, *["g"] * 16_385]})


def test_long_values_shorten_the_requests() -> None:
    assert list_row_counts({"name": ["x" * 252] * 10_000}) == [8191, 1809]
    with pytest.raises(InputError, match=r"row 1: column name .* too long"):
        list_row_counts({"name": ["x", "x" * (2 << 20)]})
