package io.ruthven.storage.sealed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of each data block of one sealed file. The file's checksum is a function of them, so a table that
 * reproduces it identifies every block: one of another file, or an older one of the same name, does not match.
 */
final class BlockChecksums {
    private static final String SUBDIRECTORY = "checksums";
    private static final int BLOCKS_PER_READ = IoPacer.STEP_BYTES / Blocks.BLOCK_BYTES;

    private final int[] checksums;

    BlockChecksums(int[] checksums) {
        this.checksums = checksums;
    }

    /** Reads every data block of {@code file}, and throws {@link CorruptFileException} unless it is {@code expected}. */
    static BlockChecksums scanFile(DataFile file, SealedFileInfo expected) {
        int[] checksums = new int[Math.toIntExact(expected.getBlockCount())];
        byte[] buffer = new byte[Math.min(BLOCKS_PER_READ, checksums.length) * Blocks.BLOCK_BYTES];
        for (int first = 0; first < checksums.length; first += BLOCKS_PER_READ) {
            int count = Math.min(BLOCKS_PER_READ, checksums.length - first);
            file.read((long) first * Blocks.BLOCK_BYTES, buffer, 0, count * Blocks.BLOCK_BYTES);
            for (int i = 0; i < count; i++) {
                checksums[first + i] = Blocks.getChecksum(buffer, i * Blocks.BLOCK_BYTES);
            }
        }
        return new BlockChecksums(checksums).requireMatch(expected);
    }

    /** Reads what {@link #saveTable} wrote. Returns null if that is missing, corrupt or for other contents. */
    static @Nullable BlockChecksums loadTable(DataDirectory directory, SealedFileInfo expected) {
        try (SealedFile file = SealedFile.open(directory, formatTableName(expected.name()))) {
            ByteReader reader = new ByteReader(file.openStream(IoPacer.UNPACED).readAllBytes());
            int[] checksums = new int[reader.getRemaining() / Integer.BYTES];
            Arrays.setAll(checksums, index -> reader.readInt());
            return new BlockChecksums(checksums).requireMatch(expected);
        } catch (CorruptFileException | IOException e) {
            return null;
        }
    }

    static String formatTableName(String fileName) {
        return SUBDIRECTORY + "/" + fileName.replace('/', '-');
    }

    /** Returns the names of the files that have a table in {@code directory}. */
    static List<String> listFileNames(DataDirectory directory) {
        return directory.listFiles(SUBDIRECTORY).stream()
                .map(name -> name.replaceFirst(SUBDIRECTORY + "/(.*)-", "$1/"))
                .toList();
    }

    void saveTable(DataDirectory directory, String fileName, String scratchName) {
        ByteWriter table = new ByteWriter();
        Arrays.stream(checksums).forEach(table::writeInt);
        try (SealedFileWriter writer = new SealedFileWriter(directory, scratchName, IoPacer.UNPACED)) {
            writer.write(table.getArray(), 0, table.getLength());
            writer.seal(formatTableName(fileName));
        }
    }

    int getChecksum(int blockIndex) {
        return checksums[blockIndex];
    }

    SealedFileInfo describeFile(String name) {
        long fileChecksum = 0;
        for (int checksum : checksums) {
            fileChecksum = Blocks.extendFileChecksum(fileChecksum, checksum);
        }
        return new SealedFileInfo(name, (checksums.length + 1L) * Blocks.BLOCK_BYTES, fileChecksum);
    }

    private BlockChecksums requireMatch(SealedFileInfo expected) {
        if (!describeFile(expected.name()).equals(expected)) {
            throw new CorruptFileException(expected.name(), "does not have the checksum " + expected.formatChecksum());
        }
        return this;
    }
}
