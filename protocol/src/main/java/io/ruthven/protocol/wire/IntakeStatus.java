package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Resend;
import java.util.List;

/**
 * What an end of day needs to know of one replica, beyond the summary.
 *
 * @param resends the logged ones, and the last one of each open trade date and source that this process answered as the leader
 * @param knownSources those that had a booking at any closing of dates
 */
public record IntakeStatus(long maxHeapBytes, List<Resend> resends, List<Integer> knownSources) implements Response {
    @Override
    public void encodeFields(ByteWriter writer) {
        writer.writeLong(maxHeapBytes).writeList(resends, Resend::encodeBody);
        writer.writeList(knownSources, (source, output) -> output.writeShort(source));
    }

    static IntakeStatus decode(ByteReader reader) {
        return new IntakeStatus(
                reader.readLong(), reader.readList(Resend::decodeBody), reader.readList(ByteReader::readUnsignedShort));
    }
}
