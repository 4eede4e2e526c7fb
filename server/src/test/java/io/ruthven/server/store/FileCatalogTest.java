package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileNames;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read of a sealed history segment fails before the catalog lists the segment's checkpoint. */
class FileCatalogTest {
    private final StoreEnvironment environment = StoreFixture.createAtIndex(StoreFixture.ROUND_LENGTH).environment;
    private final FileCatalog catalog = new FileCatalog(environment);
    private final CheckpointHeader checkpoint =
            new CheckpointFiles(environment.directory(), 1).readHeader(catalog.findNewestCheckpoint());
    private final String segmentName = SealedFileNames.formatName(SealedFileNames.HISTORY, checkpoint.position());

    @BeforeEach
    void recordFailedRead() {
        catalog.recordFailedRead(segmentName);
    }

    @Test
    void loadIsRefused() {
        assertThatThrownBy(() -> catalog.requireNoFailedReads(checkpoint))
                .isInstanceOf(CorruptFileException.class)
                .hasMessageContaining(segmentName);
    }

    @Test
    void listingOmitsTheSegmentUntilItIsReplaced() {
        catalog.retainCheckpoint(checkpoint);
        assertThat(catalog.listCorruptFiles()).containsExactly(segmentName);
        assertThat(catalog.getListing().files()).doesNotContainKey(segmentName);

        catalog.markReplaced(segmentName);
        assertThat(catalog.listCorruptFiles()).isEmpty();
        assertThat(catalog.getListing().files()).containsKey(segmentName);
    }

    @Test
    void failedReadAfterTheRepairCountsOnlyIfTheNewCopyIsCorruptToo() {
        catalog.retainCheckpoint(checkpoint);
        catalog.markReplaced(segmentName);

        catalog.recordFailedRead(segmentName);
        assertThat(catalog.listCorruptFiles()).isEmpty();

        try (DataFile file = environment.directory().openFile(segmentName)) {
            file.write(0, new byte[DataFile.BLOCK_BYTES], 0, DataFile.BLOCK_BYTES);
        }
        catalog.recordFailedRead(segmentName);
        assertThat(catalog.listCorruptFiles()).containsExactly(segmentName);
    }
}
