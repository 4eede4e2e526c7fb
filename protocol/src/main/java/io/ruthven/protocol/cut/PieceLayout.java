package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.PieceHash;
import java.util.List;
import java.util.Optional;

/**
 * What a server knows of a piece before it has rendered it. A client downloads the parts whose hash is absent or not in
 * its cache, and trusts none until the piece matches the root.
 *
 * @param partHashes one element per part
 */
public record PieceLayout(List<Optional<PieceHash>> partHashes) {
    public void encode(ByteWriter writer) {
        writer.writeList(partHashes, (hash, output) -> {
            output.writeBoolean(hash.isPresent());
            hash.ifPresent(present -> present.encode(output));
        });
    }

    public static PieceLayout decode(ByteReader reader) {
        return new PieceLayout(reader.readList(
                input -> input.readBoolean() ? Optional.of(PieceHash.decode(input)) : Optional.empty()));
    }
}
