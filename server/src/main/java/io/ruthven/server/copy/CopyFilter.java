package io.ruthven.server.copy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.FillView;
import io.ruthven.state.prepare.PreparedBatch;
import org.jspecify.annotations.Nullable;

/** The access of one session loop to the {@link CopyTable}. It does nothing until copies arrive, and after they stop. */
public final class CopyFilter {
    /** A duplicate counts as a copy if its original is at most this many log positions old. */
    private static final int MAX_COPY_AGE = 1 << 14;

    /** Two copies within this many log positions activate the table. Random retries are too sparse for that. */
    private static final int MAX_COPY_DISTANCE = 32;

    private static final int ACTIVE_POSITION_COUNT = 1 << 16;
    private static final int CHUNK_COMMAND_COUNT = PreparedBatch.MAX_COMMAND_COUNT;
    private static final long NO_FILL = 0;

    private final CopyTable table;
    private final ByteReader batchReader = new ByteReader(new byte[0]);

    // The commands of the current chunk. One more offset follows that of the last command.
    private final int[] offsets = new int[CHUNK_COMMAND_COUNT + 1];
    private final int[] bodyOffsets = new int[CHUNK_COMMAND_COUNT];
    private final long[] hashes = new long[CHUNK_COMMAND_COUNT];
    private final long[] entries = new long[CHUNK_COMMAND_COUNT];

    private @Nullable FillRing ring;
    private long appliedPosition;
    private long lastCopyPosition = -MAX_COPY_DISTANCE;

    CopyFilter(CopyTable table) {
        this.table = table;
    }

    public CopyTable getTable() {
        return table;
    }

    /** Reports the watermark of results that the loop sends. */
    public void setAppliedPosition(long position) {
        appliedPosition = position;
    }

    /** Reports a duplicate among those results. */
    public void recordDuplicate(long originalPosition) {
        if (appliedPosition - originalPosition < MAX_COPY_AGE) {
            if (appliedPosition - lastCopyPosition < MAX_COPY_DISTANCE
                    && table.getActiveUntilPosition() - appliedPosition < ACTIVE_POSITION_COUNT / 2) {
                table.setActiveUntilPosition(appliedPosition + ACTIVE_POSITION_COUNT);
            }
            lastCopyPosition = appliedPosition;
        }
    }

    /**
     * Divides the commands of {@code input} between {@code copies} and {@code remaining}, and returns their number. A
     * forbidden fill remains, so its sender does not learn whether it is booked. So does a fill after any other type
     * of command, which may change its result.
     *
     * @throws MalformedDataException if the boundaries between the commands cannot be determined
     */
    public int removeCopies(ByteReader input, CommandPermissions permissions, CopyList copies, ByteWriter remaining) {
        return filterCommands(input, permissions, copies, remaining, isActive());
    }

    /** Does {@link #removeCopies}, except that every command remains. */
    public int keepCopies(ByteReader input, CommandPermissions permissions, CopyList copies, ByteWriter remaining) {
        return filterCommands(input, permissions, copies, remaining, false);
    }

    private int filterCommands(
            ByteReader input, CommandPermissions permissions, CopyList copies, ByteWriter remaining, boolean isActive) {
        byte[] buffer = input.getArray();
        int copiedOffset = input.getOffset();
        int commandCount = 0;
        copies.hasOnlyFills = true;
        copies.amendmentCount = table.getAmendmentCount();
        copies.epoch = table.getEpoch();
        for (; !isActive && input.hasRemaining(); commandCount++) {
            int length = input.readVarInt(input.getRemaining());
            copies.hasOnlyFills &= hasFillType(buffer, input.skip(length), length - 1);
        }
        while (input.hasRemaining()) {
            int chunkCount = probeChunk(input);
            for (int index = 0; index < chunkCount; index++, commandCount++) {
                long entry = entries[index];
                copies.hasOnlyFills &=
                        hasFillType(buffer, bodyOffsets[index] - 1, offsets[index + 1] - bodyOffsets[index]);
                if (entry != 0
                        && copies.hasOnlyFills
                        && permissions.allowsTrade(FillView.peekSource(buffer, bodyOffsets[index]))
                        && table.getRing(entry)
                                .tryAddCopy(
                                        (int) entry,
                                        buffer,
                                        bodyOffsets[index],
                                        offsets[index + 1],
                                        commandCount,
                                        hashes[index],
                                        copies)) {
                    remaining.writeRaw(buffer, copiedOffset, offsets[index] - copiedOffset);
                    copiedOffset = offsets[index + 1];
                    copies.lastEpochDay = Bytes.getUnsignedShort(buffer, bodyOffsets[index]);
                    copies.lastSource = FillView.peekSource(buffer, bodyOffsets[index]);
                }
            }
        }
        remaining.writeRaw(buffer, copiedOffset, input.getOffset() - copiedOffset);
        return commandCount;
    }

    /** Adds the fills of one batch to the table, before its admission. Returns null while the table is inactive. */
    public @Nullable PublishedBatch publishBatch(PreparedBatch commands, int offset, int length) {
        if (length == 0 || !isActive()) {
            return null;
        }
        byte[] buffer = commands.getBuffer();
        ring = ring == null ? table.addRing() : ring;
        int commandCount = probeChunk(batchReader.wrap(buffer, offset, length));
        PublishedBatch batch = ring.beginBatch(commandCount, length);

        for (int index = 0; index < commandCount; index++) {
            // Of two submissions of a fill, the earlier is more likely to be the one that applies.
            if (hashes[index] != NO_FILL && entries[index] == 0) {
                int bodyLength = offsets[index + 1] - bodyOffsets[index];
                batch.markIfLikelyToApply(commands, index);
                table.putEntry(
                        hashes[index], ring, ring.appendFill(batch, index, buffer, bodyOffsets[index], bodyLength));
            }
        }
        return batch;
    }

    private boolean isActive() {
        return appliedPosition < table.getActiveUntilPosition();
    }

    /** Reads the next chunk and returns its command count. The probes have their own loop, so their cache misses overlap. */
    private int probeChunk(ByteReader input) {
        int count = 0;
        offsets[0] = input.getOffset();
        while (count < CHUNK_COMMAND_COUNT && input.hasRemaining()) {
            int length = input.readVarInt(input.getRemaining());
            int typeOffset = input.skip(length);
            bodyOffsets[count] = typeOffset + 1;
            hashes[count] = hashFill(input.getArray(), typeOffset, length - 1);
            offsets[++count] = input.getOffset();
        }
        for (int index = 0; index < count; index++) {
            entries[index] = table.findEntry(hashes[index]);
        }
        return count;
    }

    private static long hashFill(byte[] buffer, int typeOffset, int bodyLength) {
        boolean isFill = bodyLength > Integer.BYTES
                && bodyLength <= FillRing.MAX_BODY_BYTES
                && hasFillType(buffer, typeOffset, bodyLength);
        return isFill
                ? CopyTable.hashKey(buffer, typeOffset + 1, FillView.peekKeyLength(buffer, typeOffset + 1, bodyLength))
                : NO_FILL;
    }

    private static boolean hasFillType(byte[] buffer, int typeOffset, int bodyLength) {
        return bodyLength >= 0 && buffer[typeOffset] == CommandType.FILL.getCode();
    }
}
