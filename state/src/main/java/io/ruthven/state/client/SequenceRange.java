package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ClientSequence;

/** A cursor over the ranges of one log entry. A range gives consecutive commands their client and their numbers. */
public final class SequenceRange {
    /** Each range ends with the skipped count of its continuation, or with this value. */
    private static final int NO_CONTINUATION = 0;

    long clientId;
    long firstSequence;
    long oldestPending;
    long firstPosition;
    int commandCount;

    private final ByteReader reader = new ByteReader(new byte[0]);
    private long entryPosition;
    private int nextSkippedCount;

    /**
     * Appends a range.
     *
     * @param submissionIndex the index of its first command in the submission with {@code sequence}
     * @param entryIndex the index of that command in the log entry
     */
    public static void encode(
            ByteWriter writer, ClientSequence sequence, int submissionIndex, int entryIndex, int commandCount) {
        long first = sequence.first() + submissionIndex;
        writer.writeLong(sequence.clientId()).writeVarLong(first).writeVarLong(first - sequence.oldestPending());
        writer.writeVarLong(entryIndex).writeVarLong(commandCount).writeByte(NO_CONTINUATION);
    }

    /** Appends a range that follows the previous one directly in the entry, and after {@code skippedCount} > 0 of its client's numbers. */
    public static void encodeContinuation(ByteWriter writer, int skippedCount, int commandCount) {
        writer.setLength(writer.getLength() - 1);
        writer.writeVarLong(skippedCount).writeVarLong(commandCount).writeByte(NO_CONTINUATION);
    }

    /** Moves before the first range of an entry whose first command has {@code position}. */
    void wrap(byte[] buffer, int offset, long position) {
        reader.wrap(buffer, offset, buffer.length - offset);
        entryPosition = position;
        firstPosition = position;
        commandCount = 0;
        nextSkippedCount = NO_CONTINUATION;
    }

    boolean advance() {
        if (!reader.hasRemaining()) {
            return false;
        }
        if (isContinued()) {
            firstSequence += (long) commandCount + nextSkippedCount;
            firstPosition += commandCount;
        } else {
            clientId = reader.readLong();
            firstSequence = reader.readVarLong();
            oldestPending = firstSequence - reader.readVarLong();
            firstPosition = entryPosition + reader.readVarLong();
        }
        commandCount = reader.readVarInt(Integer.MAX_VALUE);
        nextSkippedCount = reader.readVarInt(Integer.MAX_VALUE);
        return true;
    }

    /** Returns whether the next range has the same client. */
    boolean isContinued() {
        return nextSkippedCount != NO_CONTINUATION;
    }

    /** Moves forward to the range that contains {@code position}, and returns whether there is one. */
    boolean seekPosition(long position) {
        while (position >= firstPosition + commandCount) {
            if (!advance()) {
                return false;
            }
        }
        return position >= firstPosition;
    }
}
