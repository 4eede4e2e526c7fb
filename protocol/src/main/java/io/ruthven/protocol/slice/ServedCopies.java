package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a shard server says of its copies.
 *
 * @param slices those whose new cuts it serves
 * @param copyBytes the memory of all its rows and accounts
 * @param maxCopyBytes the value of {@code copyBytes} above which it reports a full heap
 */
public record ServedCopies(Set<Integer> slices, long copyBytes, long maxCopyBytes) {
    public static final ServedCopies NONE = new ServedCopies(Set.of(), 0, 0);

    public void encode(ByteWriter writer) {
        writer.writeList(new TreeSet<>(slices), (slice, output) -> output.writeByte(slice));
        writer.writeVarLong(copyBytes).writeVarLong(maxCopyBytes);
    }

    public static ServedCopies decode(ByteReader reader) {
        return new ServedCopies(
                Set.copyOf(reader.readList(ByteReader::readUnsignedByte)), reader.readVarLong(), reader.readVarLong());
    }
}
