package io.ruthven.storage.sealed;

import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.UnsupportedFormatException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The block format: a zero-padded payload at offset 0, then u16 payload length, u8 type, u8 format version and u32
 * checksum. The checksum includes the block's index, so a block at a wrong offset is invalid.
 */
public final class Blocks {
    public static final int BLOCK_BYTES = DataFile.BLOCK_BYTES;
    public static final int PAYLOAD_BYTES = BLOCK_BYTES - 8;

    static final byte DATA = 1;
    static final byte FOOTER = 2;
    public static final byte LOG = 3;
    public static final byte HARD_STATE = 4;

    private static final int MAX_FORMAT_VERSION = 4;
    private static final int LENGTH_OFFSET = PAYLOAD_BYTES;
    private static final int TYPE_OFFSET = PAYLOAD_BYTES + 2;
    private static final int VERSION_OFFSET = PAYLOAD_BYTES + 3;
    private static final int CHECKSUM_OFFSET = PAYLOAD_BYTES + 4;

    private Blocks() {}

    /** Returns the payload length of the verified block that starts at {@code offset}. */
    public static int getPayloadLength(byte[] buffer, int offset) {
        return Bytes.getUnsignedShort(buffer, offset + LENGTH_OFFSET);
    }

    public static int getFormatVersion(byte[] buffer, int offset) {
        return Byte.toUnsignedInt(buffer[offset + VERSION_OFFSET]);
    }

    /** Completes the block at {@code offset}, whose payload is already in {@code buffer}. */
    public static void writeTrailer(byte[] buffer, int offset, int payloadLength, byte type, long blockIndex) {
        writeTrailer(buffer, offset, payloadLength, type, blockIndex, 1);
    }

    public static void writeTrailer(
            byte[] buffer, int offset, int payloadLength, byte type, long blockIndex, int formatVersion) {
        Arrays.fill(buffer, offset + payloadLength, offset + PAYLOAD_BYTES, (byte) 0);
        Bytes.putShort(buffer, offset + LENGTH_OFFSET, payloadLength);
        buffer[offset + TYPE_OFFSET] = type;
        buffer[offset + VERSION_OFFSET] = (byte) formatVersion;
        Bytes.putInt(buffer, offset + CHECKSUM_OFFSET, computeChecksum(buffer, offset, blockIndex));
    }

    /**
     * Returns whether the block at {@code offset} is intact and has the given type and index.
     *
     * @throws UnsupportedFormatException if it is intact and has a newer format version
     */
    public static boolean isValid(byte[] buffer, int offset, byte type, long blockIndex, String fileName) {
        int version = getFormatVersion(buffer, offset);
        if (version == 0
                || Bytes.getInt(buffer, offset + CHECKSUM_OFFSET) != computeChecksum(buffer, offset, blockIndex)) {
            return false;
        }
        if (version > MAX_FORMAT_VERSION) {
            throw new UnsupportedFormatException(fileName, version, MAX_FORMAT_VERSION);
        }
        return buffer[offset + TYPE_OFFSET] == type && getPayloadLength(buffer, offset) <= PAYLOAD_BYTES;
    }

    static void verifyBlock(byte[] buffer, int offset, byte type, long blockIndex, String fileName) {
        if (!isValid(buffer, offset, type, blockIndex, fileName)) {
            throw new CorruptFileException(fileName, "fails the checksum or type check of block " + blockIndex);
        }
    }

    /** Adds a block to the order-dependent checksum of a whole file. */
    static long extendFileChecksum(long fileChecksum, int blockChecksum) {
        return (Long.rotateLeft(fileChecksum, 29) ^ Integer.toUnsignedLong(blockChecksum)) * 0x9E3779B97F4A7C15L;
    }

    /** Returns the checksum that the block's trailer states. */
    static int getChecksum(byte[] buffer, int offset) {
        return Bytes.getInt(buffer, offset + CHECKSUM_OFFSET);
    }

    private static int computeChecksum(byte[] buffer, int offset, long blockIndex) {
        CRC32C crc = new CRC32C();
        crc.update(buffer, offset, CHECKSUM_OFFSET);
        return (int) crc.getValue() ^ ((int) blockIndex * 0x9E3779B1);
    }
}
