package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** A request ID and the position of the cut that answers it. */
record CutRequest(String requestId, long position) {
    void encode(ByteWriter writer) {
        writer.writeString(requestId).writeVarLong(position);
    }

    static CutRequest decode(ByteReader reader) {
        return new CutRequest(reader.readString(), reader.readVarLong());
    }

    CatalogEntry toCatalogEntry() {
        return new CatalogEntry(
                KeySpace.REQUEST.createKey(requestId),
                new ByteWriter().writeVarLong(position).toByteArray());
    }
}
