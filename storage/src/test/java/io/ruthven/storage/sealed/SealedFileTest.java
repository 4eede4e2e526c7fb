package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.file.UnsupportedFormatException;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SealedFileTest {
    private static final String NAME = SealedFileNames.formatName(SealedFileNames.HISTORY, 7);

    @Property(tries = 200, seed = "1")
    void storesSameBytesForAnyWriteSizes(
            @ForAll @IntRange(max = 400_000) int length, @ForAll @IntRange(min = 1, max = 9000) int writeSize)
            throws IOException {
        MemoryDirectory directory = new MemoryDirectory(1);
        byte[] payload = createPayload(length);
        SealedFileWriter writer = new SealedFileWriter(directory, "scratch/a", IoPacer.UNPACED);
        for (int offset = 0; offset < length; offset += writeSize) {
            writer.write(payload, offset, Math.min(writeSize, length - offset));
        }
        assertThat(writer.seal(NAME)).isEqualTo(SealedFile.readInfo(createFile(length), NAME));
        directory.losePower();
        assertThat(readPayload(directory, NAME)).isEqualTo(payload);
    }

    @Test
    void keepsIncompleteBlockAcrossFlush() throws IOException {
        MemoryDirectory directory = new MemoryDirectory(1);
        SealedFileWriter writer = new SealedFileWriter(directory, "scratch/a", IoPacer.UNPACED);
        writer.write(createPayload(5000));
        writer.flush();
        writer.seal(NAME);
        assertThat(readPayload(directory, NAME)).isEqualTo(createPayload(5000));
    }

    /** F12. */
    @Property(tries = 500, seed = "2")
    void detectsAnyFlippedBit(@ForAll @IntRange(max = 4 * BLOCK_BYTES * 8 - 1) int bitIndex) {
        MemoryDirectory directory = createFile(10_000);
        directory.flipBit(NAME, bitIndex);
        assertThatThrownBy(() -> readPayload(directory, NAME)).isInstanceOf(CorruptFileException.class);
    }

    @Test
    void detectsValidBlockOfAnotherFile() {
        MemoryDirectory directory = createFile(10_000);
        byte[] block = SealedFile.readChunk(createFile(10_001).openFile(NAME), NAME, BLOCK_BYTES, BLOCK_BYTES);
        directory.openFile(NAME).write(BLOCK_BYTES, block, 0, BLOCK_BYTES);
        assertThatThrownBy(() -> readPayload(directory, NAME)).hasMessageContaining("checksum in its footer");
    }

    @Test
    void detectsRenamedFile() {
        MemoryDirectory directory = createFile(10);
        directory.renameFile(NAME, "history/8");
        assertThatThrownBy(() -> readPayload(directory, "history/8")).hasMessageContaining("was sealed as " + NAME);
    }

    @Test
    void refusesNewerFormatVersionByName() {
        MemoryDirectory directory = createFile(10);
        byte[] block = SealedFile.readChunk(directory.openFile(NAME), NAME, 0, BLOCK_BYTES);
        block[BLOCK_BYTES - 5] = 5;
        CRC32C crc = new CRC32C();
        crc.update(block, 0, BLOCK_BYTES - 4);
        Bytes.putInt(block, BLOCK_BYTES - 4, (int) crc.getValue());
        directory.openFile(NAME).write(0, block, 0, BLOCK_BYTES);
        assertThatThrownBy(() -> readPayload(directory, NAME))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining(NAME + " has format version 5");
    }

    private static byte[] createPayload(int length) {
        byte[] payload = new byte[length];
        new SplittableRandom(length).nextBytes(payload);
        return payload;
    }

    private static MemoryDirectory createFile(int length) {
        MemoryDirectory directory = new MemoryDirectory(1);
        SealedFileWriter writer = new SealedFileWriter(directory, "scratch/b", IoPacer.UNPACED);
        writer.write(createPayload(length), 0, length);
        writer.seal(NAME);
        return directory;
    }

    private static byte[] readPayload(DataDirectory directory, String name) throws IOException {
        return SealedFile.open(directory, name).openStream(IoPacer.UNPACED).readAllBytes();
    }
}
