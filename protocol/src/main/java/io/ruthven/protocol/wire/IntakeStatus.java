package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import java.util.List;

/**
 * What an end of day needs to know of one replica process, beyond the replicated state.
 *
 * @param resends the last one of each open trade date and source that this process answered as the leader
 */
public record IntakeStatus(long maxHeapBytes, List<Resend> resends) implements Response {
    /**
     * A booking that was answered as a duplicate, which the log does not show.
     *
     * @param position that of the last logged command before it
     * @param sequenceNumber orders the resends of one process, from 1
     */
    public record Resend(LocalDate tradeDate, int source, long position, long sequenceNumber) {
        private void encode(ByteWriter writer) {
            writer.writeShort((int) tradeDate.toEpochDay()).writeShort(source);
            writer.writeVarLong(position).writeVarLong(sequenceNumber);
        }

        private static Resend decode(ByteReader reader) {
            return new Resend(
                    LocalDate.ofEpochDay(reader.readUnsignedShort()),
                    reader.readUnsignedShort(),
                    reader.readVarLong(),
                    reader.readVarLong());
        }
    }

    @Override
    public void encodeFields(ByteWriter writer) {
        writer.writeLong(maxHeapBytes).writeList(resends, Resend::encode);
    }

    static IntakeStatus decode(ByteReader reader) {
        return new IntakeStatus(reader.readLong(), reader.readList(Resend::decode));
    }
}
