package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.slice.PieceHash;

/** The hashes of the two pieces of a sharded cut that the voters render. */
public record HeaderHashes(PieceHash headerHash, PieceHash referenceHash) {
    public static HeaderHashes of(HeaderReport report) {
        return new HeaderHashes(report.headerHash(), report.referenceHash());
    }

    void encode(ByteWriter writer) {
        headerHash.encode(writer);
        referenceHash.encode(writer);
    }

    static HeaderHashes decode(ByteReader reader) {
        return new HeaderHashes(PieceHash.decode(reader), PieceHash.decode(reader));
    }
}
