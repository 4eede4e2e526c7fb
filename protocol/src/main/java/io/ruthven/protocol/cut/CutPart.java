package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.Sha256;
import java.io.IOException;
import java.io.OutputStream;

/** The unit of rendering, transfer and verification: a range of an array, and its SHA-256. */
public record CutPart(byte[] bytes, int offset, int length, byte[] digest) {
    public static final int MAX_BYTES = 1 << 20;

    public static CutPart of(byte[] bytes) {
        return new CutPart(bytes, 0, bytes.length, Sha256.computeDigest(bytes, 0, bytes.length));
    }

    /** Returns the entry count of a part whose prefix has been verified. */
    public int getEntryCount() {
        return Bytes.getInt(bytes, offset + Integer.BYTES);
    }

    void writeTo(OutputStream output) throws IOException {
        output.write(bytes, offset, length);
    }

    /** Returns a reader after the section code and the entry count. */
    ByteReader openEntries() {
        return new ByteReader(bytes, offset + PieceSection.PREFIX_BYTES, length - PieceSection.PREFIX_BYTES);
    }

    ByteReader openReader() {
        return new ByteReader(bytes, offset, length);
    }
}
