package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.Slices;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.UnaryOperator;

/** The header, the reference data or one slice of a cut of format 2. */
public record CutPiece(List<CutPart> parts) {
    static final int MANIFEST_ENTRY_BYTES = Integer.BYTES + Sha256.DIGEST_BYTES;

    private static final int BOUNDARY_SHIFT = 53;

    public CutPiece {
        parts = List.copyOf(parts);
    }

    /** Returns whether a part of accounts, instruments or marks ends after {@code id}, which holds for 1 ID in 2,048. */
    public static boolean endsPart(int id) {
        return Slices.mixBits(id) >>> BOUNDARY_SHIFT == 0;
    }

    /** Requires that this piece matches a hash of the cluster. */
    public List<CutPart> listParts(PieceSection section) {
        return parts.stream()
                .filter(part -> part.openReader().readInt() == section.getCode())
                .toList();
    }

    /** Returns the part count, and the length and SHA-256 of each part. */
    public byte[] encodeManifest() {
        ByteWriter writer = new ByteWriter().writeInt(parts.size());
        for (CutPart part : parts) {
            writer.writeInt(part.length()).writeRaw(part.digest(), 0, Sha256.DIGEST_BYTES);
        }
        return writer.toByteArray();
    }

    /** Returns the length of the manifest and the parts. */
    public long getLength() {
        return Integer.BYTES
                + parts.stream()
                        .mapToLong(part -> MANIFEST_ENTRY_BYTES + part.length())
                        .sum();
    }

    /** Writes the manifest and the parts. */
    public void writeTo(OutputStream output) throws IOException {
        writeTo(output, UnaryOperator.identity());
    }

    void writeTo(OutputStream output, UnaryOperator<CutPart> loader) throws IOException {
        output.write(encodeManifest());
        for (CutPart part : parts) {
            loader.apply(part).writeTo(output);
        }
    }

    public PieceHash computeHash() {
        byte[] manifest = encodeManifest();
        return PieceHash.ofDigest(Sha256.computeDigest(manifest, 0, manifest.length));
    }
}
