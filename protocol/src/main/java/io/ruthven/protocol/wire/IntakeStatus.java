package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Resend;
import java.util.BitSet;
import java.util.List;

/**
 * What an end of day needs to know of one replica, beyond the summary.
 *
 * @param resends the logged ones, and the last one of each open trade date and source that this process answered as the leader
 * @param knownSources those that had a booking at any closing of dates
 * @param gatewaySources those of each gateway credential. Empty, and then not encoded, before protocol version 3
 */
public record IntakeStatus(
        long maxHeapBytes, List<Resend> resends, List<Integer> knownSources, List<BitSet> gatewaySources)
        implements Response {
    public IntakeStatus(long maxHeapBytes, List<Resend> resends, List<Integer> knownSources) {
        this(maxHeapBytes, resends, knownSources, List.of());
    }

    public IntakeStatus withGatewaySources(List<BitSet> sources) {
        return new IntakeStatus(maxHeapBytes, resends, knownSources, sources);
    }

    @Override
    public void encodeFields(ByteWriter writer) {
        writer.writeLong(maxHeapBytes).writeList(resends, Resend::encodeBody);
        writer.writeList(knownSources, (source, output) -> output.writeShort(source));
        if (!gatewaySources.isEmpty()) {
            writer.writeList(gatewaySources, (sources, output) -> output.writeBytes(sources.toByteArray()));
        }
    }

    static IntakeStatus decode(ByteReader reader) {
        return new IntakeStatus(
                reader.readLong(),
                reader.readList(Resend::decodeBody),
                reader.readList(ByteReader::readUnsignedShort),
                reader.getRemaining() == 0 ? List.of() : reader.readList(input -> BitSet.valueOf(input.readBytes())));
    }
}
