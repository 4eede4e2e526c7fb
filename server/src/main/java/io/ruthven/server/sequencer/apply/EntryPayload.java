package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.state.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Builds and reads the payload of a log entry: the leader's time in microseconds (int64), then sections. A section is
 * a principal's name, a byte count (int32), and that principal's commands. From version 2 on, the name {@code #}
 * ends the sections, and {@link io.ruthven.state.client.SequenceRange}s fill the rest.
 */
public final class EntryPayload {
    private static final String END_OF_SECTIONS = "#";

    private final ByteWriter sequenceRanges = new ByteWriter();
    private final ByteWriter writer = new ByteWriter().writeLong(0);
    private @Nullable String sectionPrincipal;
    private int sectionStart;

    /** Receives the commands of one section. */
    @FunctionalInterface
    public interface SectionHandler {
        void onSection(byte[] buffer, int offset, int length, String principal);
    }

    public static long readTimestampMicros(byte[] payload) {
        return new ByteReader(payload).readLong();
    }

    /** Gives {@code state} the term, time and sequence ranges of a COMMAND entry, before its commands. */
    public static void beginEntry(StateMachine state, LogEntry entry) {
        byte[] payload = entry.payload();
        state.beginEntry(entry.term(), readTimestampMicros(payload));
        state.getClients().beginEntry(payload, findSequenceRanges(payload), state.getPosition() + 1);
        state.beginSharedCuts();
    }

    public static void readSections(byte[] payload, SectionHandler handler) {
        ByteReader reader = new ByteReader(payload);
        reader.skip(Long.BYTES);
        while (hasSection(reader)) {
            String principal = reader.readString();
            int length = reader.readInt();
            handler.onSection(payload, reader.skip(length), length, principal);
        }
    }

    /** Returns the offset of the sequence ranges, or the length of {@code payload} if it has none. */
    static int findSequenceRanges(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        reader.skip(Long.BYTES);
        while (hasSection(reader)) {
            reader.skip(reader.readVarInt(payload.length));
            reader.skip(reader.readInt());
        }
        return reader.hasRemaining() ? reader.getOffset() + 1 + END_OF_SECTIONS.length() : payload.length;
    }

    private static boolean hasSection(ByteReader reader) {
        byte[] payload = reader.getArray();
        int offset = reader.getOffset();
        return reader.hasRemaining()
                && !(payload[offset] == END_OF_SECTIONS.length() && payload[offset + 1] == END_OF_SECTIONS.charAt(0));
    }

    /** Returns the first command if it is a split or an expiry, and otherwise null. */
    static @Nullable BackOfficeBooking findLeadingAction(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        reader.skip(Long.BYTES);
        reader.skip(reader.readVarInt(payload.length));
        int sectionLength = reader.readInt();
        try {
            int length = sectionLength == 0 ? 0 : reader.readVarInt(sectionLength);
            int typeOffset = reader.skip(length);
            return length > 0 && CommandType.fromCode(payload[typeOffset]).mayChangeManyRows()
                    ? (BackOfficeBooking) Command.decodeUnframed(payload, typeOffset, length)
                    : null;
        } catch (MalformedDataException e) {
            // Apply stops the replica at the command.
            return null;
        }
    }

    /** Encodes commands of a replica. The timestamp of 0 leaves the log's time unchanged. */
    public static byte[] encodeInternal(Command... commands) {
        EntryPayload payload = new EntryPayload();
        for (Command command : commands) {
            command.encode(payload.openSection(""));
        }
        return payload.finishEntry(0);
    }

    /** Returns the writer to which commands of {@code principal} may be appended. */
    public ByteWriter openSection(String principal) {
        if (!principal.equals(sectionPrincipal)) {
            closeSection();
            sectionPrincipal = principal;
            sectionStart = writer.writeString(principal).writeInt(0).getLength();
        }
        return writer;
    }

    public ByteWriter getSequenceRanges() {
        return sequenceRanges;
    }

    /** Returns the payload and starts an empty one. */
    public byte[] finishEntry(long timestampMicros) {
        closeSection();
        if (sequenceRanges.getLength() > 0) {
            writer.writeString(END_OF_SECTIONS).writeRaw(sequenceRanges.getArray(), 0, sequenceRanges.getLength());
            sequenceRanges.clear();
        }
        Bytes.putLong(writer.getArray(), 0, timestampMicros);
        byte[] payload = writer.toByteArray();
        writer.setLength(Long.BYTES);
        return payload;
    }

    private void closeSection() {
        if (sectionPrincipal != null) {
            Bytes.putInt(writer.getArray(), sectionStart - Integer.BYTES, writer.getLength() - sectionStart);
            sectionPrincipal = null;
        }
    }
}
