"""The primitive types of the cut format."""

from datetime import UTC, date, datetime, timedelta
from decimal import Context, Decimal, Inexact

from ruthven.errors import CorruptCutError

EXACT = Context(prec=200, traps=[Inexact])
"""The default context would round to 28 digits."""

_MAX_VARINT_BYTES = 10
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


class Reader:
    """A cursor over one part of a cut."""

    def __init__(self, data: memoryview) -> None:
        self._data = data
        self.offset = 0

    def read_bytes(self, length: int) -> memoryview:
        start = self.offset
        self.offset += length
        if self.offset > len(self._data):
            raise CorruptCutError(f"truncated: expected at least {self.offset} bytes, found {len(self._data)}")
        return self._data[start : self.offset]

    def read_remainder(self) -> memoryview:
        return self.read_bytes(len(self._data) - self.offset)

    def require_end(self) -> None:
        if self.offset != len(self._data):
            raise CorruptCutError(f"expected {self.offset} bytes, found {len(self._data)}")

    def read_unsigned(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_varint(self) -> int:
        value = shift = 0
        for byte in self._data[self.offset : self.offset + _MAX_VARINT_BYTES]:
            self.offset += 1
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
            shift += 7
        raise CorruptCutError("varint is truncated or exceeds 64 bits")

    def read_signed_varint(self) -> int:
        value = self.read_varint()
        return (value >> 1) ^ -(value & 1)

    def read_int128(self) -> int:
        low = self.read_signed_varint()
        high = self.read_signed_varint() ^ (low >> 63)
        return (high << 64) | (low % 2**64)

    def read_decimal(self) -> Decimal:
        scale = self.read_unsigned(1)
        return EXACT.scaleb(self.read_signed_varint(), -scale)

    def read_string(self) -> str:
        return str(self.read_bytes(self.read_varint()), "utf-8")

    def read_date(self) -> date:
        return _EPOCH.date() + timedelta(days=self.read_unsigned(2))

    def read_time(self) -> datetime:
        return _EPOCH + timedelta(microseconds=self.read_unsigned(8))
