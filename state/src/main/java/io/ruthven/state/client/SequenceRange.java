package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ClientSequence;

/** A cursor over the ranges of one log entry. A range gives consecutive commands their client and their numbers. */
public final class SequenceRange {
    long clientId;
    long firstSequence;
    long oldestPending;
    long firstPosition;
    int commandCount;

    private final ByteReader reader = new ByteReader(new byte[0]);
    private long entryPosition;

    /**
     * Appends a range.
     *
     * @param submissionIndex the index of its first command in the submission that has {@code sequence}
     * @param entryIndex the index of that command in the log entry
     */
    public static void encode(
            ByteWriter writer, ClientSequence sequence, int submissionIndex, int entryIndex, int commandCount) {
        long first = sequence.first() + submissionIndex;
        writer.writeLong(sequence.clientId()).writeVarLong(first).writeVarLong(first - sequence.oldestPending());
        writer.writeVarLong(entryIndex).writeVarLong(commandCount);
    }

    /** Moves before the first range of an entry whose first command has {@code position}. */
    void wrap(byte[] buffer, int offset, long position) {
        reader.wrap(buffer, offset, buffer.length - offset);
        entryPosition = position;
        firstPosition = position;
        commandCount = 0;
    }

    boolean advance() {
        if (!reader.hasRemaining()) {
            return false;
        }
        clientId = reader.readLong();
        firstSequence = reader.readVarLong();
        oldestPending = firstSequence - reader.readVarLong();
        firstPosition = entryPosition + reader.readVarLong();
        commandCount = reader.readVarInt(Integer.MAX_VALUE);
        return true;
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
