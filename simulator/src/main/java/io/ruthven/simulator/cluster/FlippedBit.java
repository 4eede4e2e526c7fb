package io.ruthven.simulator.cluster;

import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.Arrays;

/** One injected corruption. It counts against the tolerated number of bad disks for as long as it is on the disk. */
record FlippedBit(String fileName, long blockOffset, byte[] corruptBlock) {
    static FlippedBit flipBit(MemoryDirectory disk, String fileName, long bitIndex) {
        disk.flipBit(fileName, bitIndex);
        long blockOffset = bitIndex / Byte.SIZE / DataFile.BLOCK_BYTES * DataFile.BLOCK_BYTES;
        return new FlippedBit(fileName, blockOffset, readBlock(disk.openFile(fileName), blockOffset));
    }

    /** Searches every file, because the corrupt one may have been renamed. */
    boolean isPresent(MemoryDirectory disk) {
        return disk.listAllFiles().stream()
                .map(disk::openFile)
                .anyMatch(file ->
                        file.getSize() > blockOffset && Arrays.equals(readBlock(file, blockOffset), corruptBlock));
    }

    private static byte[] readBlock(DataFile file, long blockOffset) {
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        file.read(blockOffset, block, 0, block.length);
        return block;
    }
}
