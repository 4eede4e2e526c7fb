package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.wire.ClientSequence;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over the ranges of one log entry. A range gives consecutive commands their client and their numbers. */
public final class SequenceRange {
    /** Each range ends with the skipped count of its continuation, or with this value. */
    private static final int NO_CONTINUATION = 0;

    /** Starts a {@link Dependency} in place of a client ID. */
    private static final long DEPENDENCY_TAG = 0;

    /**
     * A submission of {@code clientId}, whose logged commands start at {@code position}, leaves out copies of undecided
     * fills of {@code originalClientId}. If those are skipped, so is the submission.
     */
    record Dependency(long clientId, long originalClientId, long position) {}

    long clientId;
    long firstSequence;
    long oldestPending;
    long firstPosition;
    int commandCount;
    long entryPosition;

    private final ByteReader reader = new ByteReader(new byte[0]);
    private int rangesOffset;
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

    /** Appends a {@link Dependency} that precedes the command at {@code entryIndex} of the log entry. */
    public static void encodeDependency(ByteWriter writer, long clientId, long originalClientId, int entryIndex) {
        writer.writeLong(DEPENDENCY_TAG).writeLong(clientId).writeLong(originalClientId);
        writer.writeVarLong(entryIndex);
    }

    /** Returns another cursor before the first range of the same entry. */
    SequenceRange openCursor() {
        SequenceRange cursor = new SequenceRange();
        cursor.wrap(reader.getArray(), rangesOffset, entryPosition);
        return cursor;
    }

    /** Returns the dependencies of the entry in position order. */
    List<Dependency> listDependencies() {
        List<Dependency> dependencies = new ArrayList<>();
        SequenceRange cursor = openCursor();
        while (cursor.advance(dependencies)) {
            // Each step collects the dependencies before the next range.
        }
        return dependencies;
    }

    /** Moves before the first range of an entry whose first command has {@code position}. */
    void wrap(byte[] buffer, int offset, long position) {
        reader.wrap(buffer, offset, buffer.length - offset);
        rangesOffset = offset;
        entryPosition = position;
        firstPosition = position;
        commandCount = 0;
        nextSkippedCount = NO_CONTINUATION;
    }

    boolean advance() {
        return advance(null);
    }

    private boolean advance(@Nullable List<Dependency> dependencies) {
        while (!isContinued()
                && reader.hasRemaining()
                && Bytes.getLong(reader.getArray(), reader.getOffset()) == DEPENDENCY_TAG) {
            reader.skip(Long.BYTES);
            Dependency dependency =
                    new Dependency(reader.readLong(), reader.readLong(), entryPosition + reader.readVarLong());
            if (dependencies != null) {
                dependencies.add(dependency);
            }
        }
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
