package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import java.util.HexFormat;

/** A SHA-256 value that compares by content: its 32 bytes as four little-endian words. */
public record PieceHash(long word0, long word1, long word2, long word3) {
    public static PieceHash ofDigest(byte[] digest) {
        return decode(new ByteReader(digest));
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
    }

    public static PieceHash decode(ByteReader reader) {
        return new PieceHash(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    /** Returns the bytes in lower-case hexadecimal. */
    @Override
    public String toString() {
        ByteWriter writer = new ByteWriter(Sha256.DIGEST_BYTES);
        encode(writer);
        return HexFormat.of().formatHex(writer.toByteArray());
    }
}
