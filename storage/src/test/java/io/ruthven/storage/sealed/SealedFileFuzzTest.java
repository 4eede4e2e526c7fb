package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import java.io.IOException;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Overwrites blocks with input that has valid block checksums. Fuzzes with JAZZER_FUZZ=1. */
class SealedFileFuzzTest {
    private static final String NAME = "history/1";
    private static final byte[] PAYLOAD = {1, 2, 3};

    @FuzzTest(maxDuration = "30s")
    void fuzzReader(byte[] input) throws IOException {
        readsOriginalPayloadOrReportsCorruption(input);
    }

    @Property(seed = "1")
    void readsOriginalPayloadOrReportsCorruption(@ForAll byte[] input) throws IOException {
        MemoryDirectory directory = new MemoryDirectory(1);
        SealedFileWriter writer = new SealedFileWriter(directory, "scratch/a", IoPacer.UNPACED);
        writer.write(PAYLOAD);
        writer.seal(NAME);
        if (input.length > 0) {
            int blockIndex = (input[0] & 3) % 3;
            byte[] block = Arrays.copyOfRange(input, 1, 1 + BLOCK_BYTES);
            byte type = input[0] < 0 ? Blocks.DATA : Blocks.FOOTER;
            Blocks.writeTrailer(block, 0, Math.min(input.length - 1, Blocks.PAYLOAD_BYTES), type, blockIndex);
            directory.openFile(NAME).write((long) blockIndex * BLOCK_BYTES, block, 0, BLOCK_BYTES);
        }
        try (SealedFile file = SealedFile.open(directory, NAME)) {
            assertThat(file.openStream(IoPacer.UNPACED).readAllBytes()).isEqualTo(PAYLOAD);
        } catch (CorruptFileException e) {
            assertThat(e.getFileName()).isEqualTo(NAME);
        }
    }
}
