package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * A log position with the term of the entry that holds it. A client presents the highest one that it has seen, so a
 * cluster that has lost that entry fails visibly instead of answering from another history.
 *
 * @param term 0 if only the position is known
 */
public record Watermark(long position, long term) {
    public static final Watermark NONE = new Watermark(0, 0);

    void encode(ByteWriter writer) {
        writer.writeVarLong(position).writeVarLong(term);
    }

    public static Watermark decode(ByteReader reader) {
        return new Watermark(reader.readVarLong(), reader.readVarLong());
    }
}
