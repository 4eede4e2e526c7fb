package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * What a replica must have applied before it answers a query.
 *
 * @param needsReadIndex whether that includes every command that was committed before the query arrived
 */
public record ReadBarrier(Watermark minimum, boolean needsReadIndex) {
    void encode(ByteWriter writer) {
        minimum.encode(writer);
        writer.writeBoolean(needsReadIndex);
    }

    static ReadBarrier decode(ByteReader reader) {
        return new ReadBarrier(Watermark.decode(reader), reader.readBoolean());
    }
}
