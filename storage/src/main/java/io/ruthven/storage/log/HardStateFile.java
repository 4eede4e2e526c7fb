package io.ruthven.storage.log;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.consensus.HardState;
import io.ruthven.consensus.Membership;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.Blocks;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hard state, replaced with one in-place write and one sync. Updates alternate between two slots, so a torn write
 * leaves the previous value. A slot holds two copies, so one corrupt block cannot pass for a torn write and revert a
 * vote. The log's writer and its allocator both update it.
 */
final class HardStateFile {
    static final String NAME = Segment.SUBDIRECTORY + "/hard-state";

    /** The compacted index of a file that release 0.1.0 wrote. */
    static final long UNKNOWN_INDEX = -1;

    private static final int COPY_COUNT = 2;
    private static final int BLOCK_COUNT = 2 * COPY_COUNT;

    private final byte[] buffer = new byte[BLOCK_COUNT * BLOCK_BYTES];
    private final DataFile file;
    private long generation;
    private int formatVersion = 1;
    private @Nullable HardState hardState;
    private long compactedIndex;
    private UsedSegment usedSegment = UsedSegment.NONE;
    private boolean hasDroppedBatch;

    HardStateFile(DataDirectory directory) {
        if (directory.hasFile(NAME)) {
            file = directory.openFile(NAME);
            file.sync();
            readNewestCopy();
        } else {
            file = directory.createFile(NAME + ".tmp");
            file.write(0, buffer, 0, buffer.length);
            file.sync();
            directory.renameFile(NAME + ".tmp", NAME);
        }
    }

    @Nullable
    HardState getHardState() {
        return hardState;
    }

    int getFormatVersion() {
        return formatVersion;
    }

    /** Returns a committed index above which compaction has removed no entry, or {@link #UNKNOWN_INDEX}. */
    long getCompactedIndex() {
        return compactedIndex;
    }

    /** Without a hard state, {@code index} becomes durable with the first one. */
    synchronized void saveCompactedIndex(long index) {
        compactedIndex = index;
        saveIfInitialized();
    }

    UsedSegment getUsedSegment() {
        return usedSegment;
    }

    /** Without a hard state, {@code segment} becomes durable with the first one. */
    synchronized void saveUsedSegment(UsedSegment segment) {
        usedSegment = segment;
        saveIfInitialized();
    }

    /** Records that {@code blockCount} blocks are synced, unless a later segment than {@code sequence} is in use. */
    synchronized void raiseUsedBlockCount(long sequence, int blockCount) {
        if (sequence == usedSegment.sequence() && blockCount > usedSegment.blockCount()) {
            saveUsedSegment(new UsedSegment(sequence, usedSegment.size(), blockCount));
        }
    }

    boolean hasDroppedBatch() {
        return hasDroppedBatch;
    }

    synchronized void saveDroppedBatch(boolean isDropped) {
        hasDroppedBatch = isDropped;
        saveIfInitialized();
    }

    private void saveIfInitialized() {
        if (hardState != null) {
            saveHardState(hardState, formatVersion);
        }
    }

    /** A release that does not support {@code newFormatVersion} refuses the data directory from then on. */
    synchronized void saveHardState(HardState newHardState, int newFormatVersion) {
        formatVersion = newFormatVersion;
        long nextGeneration = generation + 1;
        ByteWriter writer = new ByteWriter().writeLong(nextGeneration);
        newHardState.encode(writer);
        writer.writeLong(compactedIndex).writeLong(usedSegment.sequence()).writeLong(usedSegment.size());
        writer.writeInt(usedSegment.blockCount()).writeBoolean(hasDroppedBatch);
        Membership membership = newHardState.membership();
        if (membership != null) {
            membership.encode(writer);
        }
        long firstBlock = nextGeneration % 2 * COPY_COUNT;
        for (int i = 0; i < COPY_COUNT; i++) {
            System.arraycopy(writer.getArray(), 0, buffer, i * BLOCK_BYTES, writer.getLength());
            Blocks.writeTrailer(
                    buffer, i * BLOCK_BYTES, writer.getLength(), Blocks.HARD_STATE, firstBlock + i, formatVersion);
        }
        file.write(firstBlock * BLOCK_BYTES, buffer, 0, COPY_COUNT * BLOCK_BYTES);
        file.sync();
        generation = nextGeneration;
        hardState = newHardState;
    }

    /** Blocks, on any thread. */
    synchronized boolean areAllCopiesIntact() {
        byte[] blocks = new byte[BLOCK_COUNT * BLOCK_BYTES];
        file.readOrZero(0, blocks, 0, blocks.length);
        return IntStream.range(0, BLOCK_COUNT)
                .allMatch(index -> Blocks.isValid(blocks, index * BLOCK_BYTES, Blocks.HARD_STATE, index, NAME)
                        && Bytes.getLong(blocks, index * BLOCK_BYTES) == getGeneration(index / COPY_COUNT)
                        && getPayload(blocks, index).equals(getPayload(blocks, index - index % COPY_COUNT)));
    }

    private static ByteBuffer getPayload(byte[] blocks, int blockIndex) {
        return ByteBuffer.wrap(blocks, blockIndex * BLOCK_BYTES, Blocks.PAYLOAD_BYTES);
    }

    /** Returns the generation of the last update of {@code slot}. */
    private long getGeneration(int slot) {
        return generation - (generation + slot) % 2;
    }

    private void readNewestCopy() {
        file.readOrZero(0, buffer, 0, (int) Math.min(buffer.length, file.getSize()));
        for (int i = 0; i < BLOCK_COUNT; i++) {
            int offset = i * BLOCK_BYTES;
            if (Blocks.isValid(buffer, offset, Blocks.HARD_STATE, i, NAME)
                    && Bytes.getLong(buffer, offset) > generation) {
                ByteReader reader = new ByteReader(buffer, offset, Blocks.getPayloadLength(buffer, offset));
                generation = reader.readLong();
                formatVersion = Blocks.getFormatVersion(buffer, offset);
                hardState = HardState.decode(reader);
                compactedIndex = reader.hasRemaining() ? reader.readLong() : UNKNOWN_INDEX;
                usedSegment = reader.hasRemaining()
                        ? new UsedSegment(
                                reader.readLong(), reader.readLong(), reader.hasRemaining() ? reader.readInt() : 0)
                        : UsedSegment.NONE;
                hasDroppedBatch = reader.hasRemaining() && reader.readBoolean();
                if (reader.hasRemaining()) {
                    hardState = hardState.withMembership(Membership.decode(reader));
                }
            }
        }
    }
}
