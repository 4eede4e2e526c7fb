package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.CreateCut;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The start of a cut file: position, row count, the length and SHA-256 of every part, and the root checksum. */
public final class CutManifest {
    /** The length of the fixed fields, which determine the length of the manifest. */
    static final int PREFIX_BYTES = 32;

    /** Keeps the manifest within one frame. With 10 rows per account, it allows for about 256 million rows. */
    public static final int MAX_PART_COUNT = 29_000;

    static final byte[] MAGIC = "RUTHVCUT".getBytes(StandardCharsets.US_ASCII);
    private static final int POSITION_OFFSET = 16;
    private static final int ROW_COUNT_OFFSET = 24;
    private static final int ENTRY_BYTES = Integer.BYTES + Sha256.DIGEST_BYTES;

    private final byte[] bytes;

    private CutManifest(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Describes {@code parts}, the first of which is the encoded {@code header}. */
    public static CutManifest of(CutHeader header, List<CutPart> parts) {
        ByteWriter writer = new ByteWriter(getEntryOffset(parts.size()) + Sha256.DIGEST_BYTES);
        writer.writeRaw(MAGIC, 0, MAGIC.length)
                .writeInt(CreateCut.FORMAT_VERSION)
                .writeInt(parts.size());
        writer.writeLong(header.position()).writeLong(header.getEntryCount(CutSection.ROWS));
        for (CutPart part : parts) {
            writer.writeInt(part.length()).writeRaw(part.digest(), 0, Sha256.DIGEST_BYTES);
        }
        writer.writeRaw(Sha256.computeDigest(writer.getArray(), 0, writer.getLength()), 0, Sha256.DIGEST_BYTES);
        return new CutManifest(writer.toByteArray());
    }

    /** Copies a manifest and verifies its root checksum. */
    public static CutManifest decode(byte[] buffer, int offset, int length) {
        int expectedLength = readLength(new ByteReader(buffer, offset, length));
        if (length != expectedLength) {
            throw new MalformedDataException("cut manifest has " + length + " bytes, expected " + expectedLength);
        }
        CutManifest manifest = new CutManifest(Arrays.copyOfRange(buffer, offset, offset + length));
        if (!manifest.hasDigestAt(
                length - Sha256.DIGEST_BYTES, Sha256.computeDigest(buffer, offset, length - Sha256.DIGEST_BYTES))) {
            throw new MalformedDataException("cut manifest does not match its root checksum");
        }
        for (int index = 0; index < manifest.getPartCount(); index++) {
            if (manifest.getPartLength(index) < 0 || manifest.getPartLength(index) > CutPart.MAX_BYTES) {
                throw new MalformedDataException("cut part " + index + " exceeds " + CutPart.MAX_BYTES + " bytes");
            }
        }
        return manifest;
    }

    /** Checks the magic number and format version, and returns the length of the whole manifest. */
    static int readLength(ByteReader reader) {
        if (reader.getRemaining() < PREFIX_BYTES || !Arrays.equals(reader.readRaw(MAGIC.length), MAGIC)) {
            throw new MalformedDataException("data does not start with a cut manifest");
        }
        int version = reader.readInt();
        if (version != CreateCut.FORMAT_VERSION) {
            throw new MalformedDataException(
                    "cut format version " + version + " is not supported; this release reads versions 1 and 2");
        }
        int partCount = reader.readInt();
        checkPartCount(partCount);
        return getEntryOffset(partCount) + Sha256.DIGEST_BYTES;
    }

    static void checkPartCount(int partCount) {
        if (partCount < 1 || partCount > MAX_PART_COUNT) {
            throw new MalformedDataException("cut part count " + partCount + " is outside 1 to " + MAX_PART_COUNT);
        }
    }

    /** Returns the encoded manifest, which the caller must not modify. */
    public byte[] getBytes() {
        return bytes;
    }

    public long getPosition() {
        return Bytes.getLong(bytes, POSITION_OFFSET);
    }

    public long getRowCount() {
        return Bytes.getLong(bytes, ROW_COUNT_OFFSET);
    }

    /** Returns the root checksum in lower-case hexadecimal. */
    public String getChecksum() {
        return HexFormat.of().formatHex(bytes, bytes.length - Sha256.DIGEST_BYTES, bytes.length);
    }

    public int getPartCount() {
        return (bytes.length - PREFIX_BYTES - Sha256.DIGEST_BYTES) / ENTRY_BYTES;
    }

    public int getPartLength(int index) {
        return Bytes.getInt(bytes, getEntryOffset(index));
    }

    public ByteBuffer getPartDigest(int index) {
        return ByteBuffer.wrap(bytes, getEntryOffset(index) + Integer.BYTES, Sha256.DIGEST_BYTES)
                .asReadOnlyBuffer();
    }

    /** Returns the length of the cut file: this manifest and all parts. */
    public long getFileLength() {
        long fileLength = bytes.length;
        for (int index = 0; index < getPartCount(); index++) {
            fileLength += getPartLength(index);
        }
        return fileLength;
    }

    public boolean matchesPart(int index, CutPart part) {
        return index < getPartCount()
                && part.length() == getPartLength(index)
                && hasDigestAt(getEntryOffset(index) + Integer.BYTES, part.digest());
    }

    private boolean hasDigestAt(int offset, byte[] digest) {
        return Arrays.equals(bytes, offset, offset + Sha256.DIGEST_BYTES, digest, 0, digest.length);
    }

    private static int getEntryOffset(int index) {
        return PREFIX_BYTES + index * ENTRY_BYTES;
    }
}
