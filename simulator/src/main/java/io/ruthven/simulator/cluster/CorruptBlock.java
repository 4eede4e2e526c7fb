package io.ruthven.simulator.cluster;

import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.Arrays;

/** One injected corruption. It counts against the tolerated number of bad disks for as long as it is on the disk. */
record CorruptBlock(DataFile file, long offset, byte[] contents) {
    CorruptBlock(DataFile file, long offset) {
        this(file, offset, readBlock(file, offset));
    }

    boolean isPresent(MemoryDirectory disk, String name) {
        return disk.openFile(name).equals(file)
                && file.getSize() > offset
                && Arrays.equals(readBlock(file, offset), contents);
    }

    /** Searches every name, because the file may have been renamed. */
    boolean isPresent(MemoryDirectory disk) {
        return disk.listAllFiles().stream().anyMatch(name -> isPresent(disk, name));
    }

    private static byte[] readBlock(DataFile file, long offset) {
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        file.readOrZero(offset, block, 0, block.length);
        return block;
    }
}
