package io.ruthven.storage.log;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.Blocks;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Alters block headers and batches, and restores the block checksums. Fuzzes with JAZZER_FUZZ=1. */
class LogRecoveryFuzzTest {
    private static final int ENTRY_COUNT = 12;

    @FuzzTest(maxDuration = "30s")
    void fuzzRecovery(byte[] input) {
        recoversReadableAndWritableLog(input);
    }

    /** {@code input} is a sequence of (block, offset, value). */
    @Property(seed = "1")
    void recoversReadableAndWritableLog(@ForAll byte[] input) {
        LogFixture fixture = LogFixture.createWithEntries(1, ENTRY_COUNT);
        for (int i = 0; i + 2 < input.length; i += 3) {
            alterBlock(fixture.directory, Math.floorMod(input[i], ENTRY_COUNT), input[i + 1] & 63, input[i + 2]);
        }
        fixture.reopenLog();
        fixture.appendDurably(1);
        List<String> expected = fixture.readAllEntries();
        fixture.reopenLog();
        assertThat(fixture.readAllEntries()).isEqualTo(expected).isNotEmpty();
    }

    private static void alterBlock(DataDirectory directory, int logBlock, int offset, byte value) {
        int segmentBlocks = LogSettings.TINY.segmentBytes() / BLOCK_BYTES;
        long blockIndex = logBlock % segmentBlocks;
        DataFile file =
                directory.openFile(SealedFileNames.formatName(Segment.SUBDIRECTORY, 1 + logBlock / segmentBlocks));
        byte[] block = new byte[BLOCK_BYTES];
        file.read(blockIndex * BLOCK_BYTES, block, 0, BLOCK_BYTES);
        block[offset] = value;
        Blocks.writeTrailer(block, 0, Blocks.getPayloadLength(block, 0), Blocks.LOG, blockIndex);
        file.write(blockIndex * BLOCK_BYTES, block, 0, BLOCK_BYTES);
    }
}
