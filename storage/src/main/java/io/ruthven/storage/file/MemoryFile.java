package io.ruthven.storage.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file of a {@link MemoryDirectory}, guarded by that directory's monitor. Blocks are immutable and shared. */
final class MemoryFile implements DataFile {
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private static final byte[] UNREADABLE_BLOCK = new byte[BLOCK_BYTES];

    private record UnsyncedWrite(int blockIndex, byte[] oldBlock, byte[] newBlock) {}

    private final MemoryDirectory directory;
    private final List<byte[]> blocks = new ArrayList<>();
    private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
    private String name;
    private boolean nameDurable;
    private int syncedBlockCount;

    MemoryFile(MemoryDirectory directory, String name) {
        this.directory = directory;
        this.name = name;
    }

    @Override
    public long getSize() {
        synchronized (directory) {
            return (long) blocks.size() * BLOCK_BYTES;
        }
    }

    @Override
    public void read(long fileOffset, byte[] target, int offset, int length) {
        synchronized (directory) {
            if (fileOffset + length > getSize()) {
                throw new CorruptFileException(name, "is shorter than " + (fileOffset + length) + " bytes");
            }
            for (int i = 0; i < countBlocks(length); i++) {
                byte[] block = blocks.get(countBlocks(fileOffset) + i);
                if (block == UNREADABLE_BLOCK) {
                    throw new CorruptFileException(name, "is unreadable in block " + (countBlocks(fileOffset) + i));
                }
                System.arraycopy(block, 0, target, offset + i * BLOCK_BYTES, BLOCK_BYTES);
            }
        }
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        synchronized (directory) {
            directory.beginMutation(fileOffset + length - getSize());
            while (getSize() < fileOffset + length) {
                blocks.add(ZERO_BLOCK);
            }
            for (int i = 0; i < countBlocks(length); i++) {
                int blockIndex = countBlocks(fileOffset) + i;
                int start = offset + i * BLOCK_BYTES;
                byte[] block = Arrays.copyOfRange(source, start, start + BLOCK_BYTES);
                unsyncedWrites.add(new UnsyncedWrite(blockIndex, blocks.set(blockIndex, block), block));
            }
        }
    }

    @Override
    public void sync() {
        synchronized (directory) {
            directory.beginMutation(0);
            markSynced();
        }
    }

    @Override
    public void truncate(long size) {
        synchronized (directory) {
            directory.beginMutation(0);
            int blockCount = Math.min(countBlocks(size), blocks.size());
            blocks.subList(blockCount, blocks.size()).clear();
            unsyncedWrites.removeIf(write -> write.blockIndex >= blockCount);
            syncedBlockCount = Math.min(syncedBlockCount, blockCount);
        }
    }

    @Override
    public void close() {}

    void setDurableName(String name) {
        this.name = name;
        nameDurable = true;
    }

    boolean hasDurableName() {
        return nameDurable;
    }

    /** Undoes the unsynced writes and repeats none, some or all of their sectors. */
    boolean tearUnsyncedWrites(RandomGenerator random) {
        if (unsyncedWrites.isEmpty()) {
            return false;
        }
        for (int i = unsyncedWrites.size() - 1; i >= 0; i--) {
            blocks.set(unsyncedWrites.get(i).blockIndex, unsyncedWrites.get(i).oldBlock);
        }
        int survivalPercent = 25 * random.nextInt(5);
        for (UnsyncedWrite write : unsyncedWrites) {
            byte[] block = blocks.get(write.blockIndex).clone();
            for (int offset = 0; offset < BLOCK_BYTES; offset += SECTOR_BYTES) {
                if (random.nextInt(100) < survivalPercent) {
                    System.arraycopy(write.newBlock, offset, block, offset, SECTOR_BYTES);
                }
            }
            blocks.set(write.blockIndex, block);
        }
        blocks.subList(random.nextInt(syncedBlockCount, blocks.size() + 1), blocks.size())
                .clear();
        markSynced();
        return true;
    }

    void flipBit(long bitIndex) {
        long byteIndex = bitIndex / Byte.SIZE;
        int blockIndex = (int) (byteIndex / BLOCK_BYTES);
        byte[] block = blocks.get(blockIndex).clone();
        block[(int) (byteIndex % BLOCK_BYTES)] ^= (byte) (1 << (int) (bitIndex % Byte.SIZE));
        blocks.set(blockIndex, block);
    }

    void replaceBlock(int blockIndex, byte @Nullable [] contents) {
        blocks.set(blockIndex, contents == null ? UNREADABLE_BLOCK : contents.clone());
    }

    MemoryFile copyTo(MemoryDirectory target) {
        MemoryFile copy = new MemoryFile(target, name);
        copy.blocks.addAll(blocks);
        copy.unsyncedWrites.addAll(unsyncedWrites);
        copy.nameDurable = nameDurable;
        copy.syncedBlockCount = syncedBlockCount;
        return copy;
    }

    private void markSynced() {
        unsyncedWrites.clear();
        syncedBlockCount = blocks.size();
    }

    private static int countBlocks(long byteCount) {
        if (byteCount % BLOCK_BYTES != 0) {
            throw new IllegalArgumentException("byteCount " + byteCount + " is not a multiple of " + BLOCK_BYTES);
        }
        return Math.toIntExact(byteCount / BLOCK_BYTES);
    }
}
