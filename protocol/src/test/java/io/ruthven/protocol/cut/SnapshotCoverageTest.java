package io.ruthven.protocol.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.Watermark;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotCoverageTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final Watermark WATERMARK = new Watermark(99, 7);
    private static final PieceHash HASH = new PieceHash(1, 2, 3, 4);

    private final SnapshotCoverage coverage = new SnapshotCoverage();

    /** The expected value is Python's SHA-256 of the bytes that docs/snapshots.md lists. */
    @Test
    void checksumDoesNotDependOnTheDivisionOrTheOrder() {
        coverage.addReceipt(createReceipt(CLUSTER_ID, WATERMARK, HASH, 4, 1, 3));
        coverage.addReceipt(createReceipt(CLUSTER_ID, WATERMARK, HASH, 4, 0, 0));
        SnapshotCoverage whole = new SnapshotCoverage();
        whole.addReceipt(createReceipt(CLUSTER_ID, WATERMARK, HASH, 4, 0, 3));

        assertThat(coverage.requireComplete())
                .isEqualTo(whole.requireComplete())
                .isEqualTo("0cd1093030aaab0c8a8a9e91a5ab396e0c1ddc0fbe886331e50414a48e438bfd");
        assertThat(coverage.getRowCount()).isEqualTo(6);
    }

    @Test
    void refusesAnotherSnapshotAndARepeatedOrMissingSlice() {
        coverage.addReceipt(createReceipt(CLUSTER_ID, WATERMARK, HASH, 4, 0, 1));

        for (SnapshotReceipt other : List.of(
                createReceipt(new UUID(1, 3), WATERMARK, HASH, 4, 2, 3),
                createReceipt(CLUSTER_ID, new Watermark(100, 7), HASH, 4, 2, 3),
                createReceipt(CLUSTER_ID, new Watermark(99, 8), HASH, 4, 2, 3),
                createReceipt(CLUSTER_ID, WATERMARK, new PieceHash(1, 2, 3, 5), 4, 2, 3),
                createReceipt(CLUSTER_ID, WATERMARK, HASH, 8, 2, 3))) {
            assertThatThrownBy(() -> coverage.addReceipt(other)).hasMessageContaining("but the earlier ones to cut 99");
        }
        assertThatThrownBy(() -> coverage.addReceipt(createReceipt(CLUSTER_ID, WATERMARK, HASH, 4, 1, 3)))
                .hasMessageContainingAll("slice 1", "occurs twice");
        assertThatThrownBy(coverage::requireComplete).hasMessageContainingAll("slices 2-3", "missing");
    }

    @Test
    void receiptSurvivesItsEncodingAndRefusesOtherBytes() {
        SnapshotReceipt receipt = createReceipt(CLUSTER_ID, WATERMARK, HASH, 256, 254, 255);
        byte[] bytes = receipt.toBytes();
        assertThat(SnapshotReceipt.fromBytes(bytes)).isEqualTo(receipt);

        for (int length : List.of(0, bytes.length - 1, bytes.length + 1)) {
            assertThatThrownBy(() -> SnapshotReceipt.fromBytes(Arrays.copyOf(bytes, length)))
                    .isInstanceOf(MalformedDataException.class);
        }
        bytes[64]++;
        assertThatThrownBy(() -> SnapshotReceipt.fromBytes(bytes)).hasMessageContaining("257 slices");
    }

    private static SnapshotReceipt createReceipt(
            UUID clusterId, Watermark watermark, PieceHash referenceHash, int sliceCount, int first, int last) {
        return new SnapshotReceipt(
                clusterId,
                watermark.position(),
                watermark.term(),
                referenceHash,
                sliceCount,
                new SliceRange(first, last),
                IntStream.rangeClosed(first, last)
                        .mapToObj(slice -> new SliceSummary(slice, slice + 10, slice + 20))
                        .toList());
    }
}
