"""The identity of a worker's snapshot, and the reducer's check. docs/snapshots.md specifies both."""

import struct
from collections.abc import Iterable
from hashlib import sha256
from typing import NamedTuple, Self
from uuid import UUID

_PREFIX = struct.Struct("<4Q32s3H")
_SUMMARY = struct.Struct("<3Q")


class SliceSummary(NamedTuple):
    row_count: int
    row_digest: int
    membership_digest: int


class SnapshotReceipt(NamedTuple):
    """What two voters and two copies have said of ``slices`` at one cut. ``summaries`` has one entry for each."""

    cluster_id: UUID
    position: int
    term: int
    reference_hash: bytes
    slice_count: int
    slices: range
    summaries: tuple[SliceSummary, ...]

    def to_bytes(self) -> bytes:
        """Returns the encoding that the Java client also reads."""
        identity = (*divmod(self.cluster_id.int, 2**64), self.position, self.term, self.reference_hash)
        return _PREFIX.pack(*identity, self.slice_count, self.slices[0], self.slices[-1]) + _pack_summaries(self)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            high, low, position, term, reference_hash, slice_count, first, last = _PREFIX.unpack_from(data)
            summaries = tuple(map(SliceSummary._make, _SUMMARY.iter_unpack(data[_PREFIX.size :])))
        except struct.error:
            raise ValueError(f"{len(data)} bytes are not a snapshot receipt") from None
        if not first <= last < slice_count or len(summaries) != last - first + 1:
            raise ValueError(f"a receipt of slices {first}-{last} of {slice_count} has {len(summaries)} summaries")
        cluster_id = UUID(int=high << 64 | low)
        return cls(cluster_id, position, term, reference_hash, slice_count, range(first, last + 1), summaries)


class SnapshotIdentity(NamedTuple):
    """What a report names of the whole snapshot."""

    position: int
    row_count: int
    checksum: str


def combine_receipts(receipts: Iterable[SnapshotReceipt]) -> SnapshotIdentity:
    """Raises ``ValueError`` unless ``receipts`` belong to one snapshot, and have each of its slices exactly once."""
    ordered = sorted(receipts, key=lambda receipt: receipt.slices.start)
    if not ordered:
        raise ValueError("no slice of the snapshot is present")
    first, next_slice = ordered[0], 0
    for receipt in ordered:
        for field in ("cluster_id", "position", "term", "reference_hash", "slice_count"):
            if (value := getattr(receipt, field)) != (expected := getattr(first, field)):
                raise ValueError(
                    f"slice {receipt.slices.start} has the {field} {value!r}, but others have {expected!r}"
                )
        if receipt.slices.start < next_slice:
            raise ValueError(f"slice {receipt.slices.start} occurs twice")
        if receipt.slices.start == next_slice:
            next_slice = receipt.slices.stop
    if next_slice < first.slice_count:
        raise ValueError(f"slice {next_slice} is missing")
    prefix = struct.pack("<3Q32s", *divmod(first.cluster_id.int, 2**64), first.position, first.reference_hash)
    row_count = sum(summary.row_count for receipt in ordered for summary in receipt.summaries)
    checksum = sha256(prefix + b"".join(map(_pack_summaries, ordered))).hexdigest()
    return SnapshotIdentity(first.position, row_count, checksum)


def _pack_summaries(receipt: SnapshotReceipt) -> bytes:
    return b"".join(_SUMMARY.pack(*summary) for summary in receipt.summaries)
