package io.ruthven.faults.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A second reader of docs/cut-format.md and docs/cut-format-2.md. It takes the scales from the {@link Script}, not from the file. */
public final class CutDecoder {
    private static final int DIGEST_BYTES = 32;
    private static final int ROWS_SECTION = 6;
    private static final int FIRST_SLICE_PIECE = 2;
    private static final int SLICE_SUMMARY_BYTES = 3 * Long.BYTES;

    private record Chunk(int slice, ByteBuffer bytes) {}

    private final long position;
    private final List<Chunk> chunks = new ArrayList<>();

    /** The bytes of each slice's piece, with which a file of format 2 ends. */
    private final List<ByteBuffer> slicePieces = new ArrayList<>();

    /** Throws {@link IllegalArgumentException} unless the format is the requested one, and the lengths, checksums and row count agree. */
    CutDecoder(byte[] bytes, int formatVersion) {
        ByteBuffer file = ByteBuffer.wrap(bytes);
        requireValid(takeBytes(file, 8).equals(US_ASCII.encode("RUTHVCUT")), "magic number");
        ByteBuffer prefix = takeBytes(file, 24);
        requireValid(prefix.getInt() == formatVersion, "format version; expected " + formatVersion);
        int partCountOrSlices = prefix.getInt();
        position = prefix.getLong();
        if (formatVersion == 1) {
            ByteBuffer partTable = takeBytes(file, partCountOrSlices * (Integer.BYTES + DIGEST_BYTES));
            ByteBuffer manifest = file.slice(0, file.position());
            requireValid(hashBytes(manifest).equals(takeBytes(file, DIGEST_BYTES)), "root checksum");
            takeParts(file, partTable).stream().skip(1).forEach(part -> addChunk(0, part));
        } else {
            readPieces(file, partCountOrSlices);
        }
        requireValid(!file.hasRemaining(), "length");
        requireValid(
                chunks.stream().mapToLong(chunk -> getRowCount(chunk.bytes)).sum() == prefix.getLong(), "row count");
    }

    public static String computeDigest(byte[] bytes) {
        return HexFormat.of().formatHex(createSha256().digest(bytes));
    }

    /** Returns the digest that a file of format 2 would have with other parts for some slices. */
    public static String computeDigest(byte[] bytes, Map<Integer, List<byte[]>> partsBySlice) {
        List<ByteBuffer> pieces = new CutDecoder(bytes, 2).slicePieces;
        MessageDigest digest = createSha256();
        digest.update(
                bytes,
                0,
                bytes.length - pieces.stream().mapToInt(ByteBuffer::remaining).sum());
        for (int slice = 0; slice < pieces.size(); slice++) {
            List<byte[]> parts = partsBySlice.get(slice);
            if (parts == null) {
                digest.update(pieces.get(slice));
                continue;
            }
            ByteBuffer manifest = ByteBuffer.allocate(Integer.BYTES + parts.size() * (Integer.BYTES + DIGEST_BYTES))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(parts.size());
            parts.forEach(part -> manifest.putInt(part.length).put(hashBytes(ByteBuffer.wrap(part))));
            digest.update(manifest.array());
            parts.forEach(digest::update);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    long getPosition() {
        return position;
    }

    /** Returns 0 in format 1. */
    int getSlice(int accountId) {
        long mixed = (accountId ^ (long) accountId >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return Math.floorMod(mixed ^ mixed >>> 31, Math.max(1, slicePieces.size()));
    }

    /** Returns the rows in the order of the file. */
    Stream<Row> streamRows() {
        return chunks.stream().flatMap(chunk -> {
            List<Row> rows = decodeChunk(chunk.bytes);
            requireValid(rows.stream().allMatch(row -> getSlice(row.accountId()) == chunk.slice), "slice of a row");
            return rows.stream();
        });
    }

    /** Continues after the root's row count. {@code sliceRange} holds the first and the last slice of the file. */
    private void readPieces(ByteBuffer file, int sliceRange) {
        int rootOffset = file.position() - 2 * Long.BYTES;
        int sliceCount = takeBytes(file, Integer.BYTES).getInt();
        requireValid(sliceRange == (sliceCount - 1) << Short.SIZE, "slices of a whole cut");
        List<ByteBuffer> hashes =
                new ArrayList<>(List.of(takeBytes(file, DIGEST_BYTES), takeBytes(file, DIGEST_BYTES)));
        for (int slice = 0; slice < sliceCount; slice++) {
            requireValid(takeBytes(file, 1).get() == (byte) slice, "slice in the root");
            hashes.add(takeBytes(file, DIGEST_BYTES));
            takeBytes(file, SLICE_SUMMARY_BYTES);
        }
        ByteBuffer root = file.slice(rootOffset, file.position() - rootOffset);
        requireValid(hashBytes(root).equals(takeBytes(file, DIGEST_BYTES)), "root checksum");
        for (int index = 0; index < hashes.size(); index++) {
            int offset = file.position();
            ByteBuffer partTable =
                    takeBytes(file, takeBytes(file, Integer.BYTES).getInt() * (Integer.BYTES + DIGEST_BYTES));
            requireValid(
                    hashBytes(file.slice(offset, file.position() - offset)).equals(hashes.get(index)),
                    "hash of piece " + index);
            List<ByteBuffer> parts = takeParts(file, partTable);
            if (index >= FIRST_SLICE_PIECE) {
                parts.forEach(part -> addChunk(slicePieces.size(), part));
                slicePieces.add(file.slice(offset, file.position() - offset));
            }
        }
    }

    private void addChunk(int slice, ByteBuffer part) {
        if (part.getInt(0) == ROWS_SECTION) {
            chunks.add(new Chunk(slice, part));
        }
    }

    private static List<ByteBuffer> takeParts(ByteBuffer file, ByteBuffer partTable) {
        List<ByteBuffer> parts = new ArrayList<>();
        while (partTable.hasRemaining()) {
            ByteBuffer part = takeBytes(file, partTable.getInt());
            requireValid(
                    hashBytes(part).equals(takeBytes(partTable, DIGEST_BYTES)), "checksum of part " + parts.size());
            parts.add(part);
        }
        return parts;
    }

    private static int getRowCount(ByteBuffer chunk) {
        return chunk.getInt(Integer.BYTES);
    }

    private static List<Row> decodeChunk(ByteBuffer chunk) {
        ByteBuffer fields = chunk.duplicate().position(2 * Integer.BYTES);
        ByteBuffer descriptors = takeBytes(fields, Short.BYTES * getRowCount(chunk));
        List<Row> rows = new ArrayList<>();
        int accountId = 0;
        int instrumentId = 0;
        while (descriptors.hasRemaining()) {
            int descriptor = descriptors.getChar();
            if (descriptor >> 15 == 1) {
                accountId = readUnsigned(fields, Integer.BYTES).intValueExact();
                instrumentId = 0;
            }
            instrumentId += readUnsigned(fields, (descriptor & 3) + 1).intValueExact();
            int quantityScale = Script.getQuantityScale(instrumentId);
            int cashScale = Script.getCashScale(instrumentId);
            BigDecimal quantity = new BigDecimal(readZigzag(fields, (descriptor >> 2) & 15), quantityScale);
            BigDecimal mantissa = new BigDecimal(readZigzag(fields, (descriptor >> 6) & 31), cashScale);
            rows.add(new Row(accountId, instrumentId, quantity, mantissa.scaleByPowerOfTen((descriptor >> 11) & 15)));
        }
        return rows;
    }

    private static BigInteger readZigzag(ByteBuffer source, int length) {
        BigInteger encoded = readUnsigned(source, length);
        return encoded.testBit(0) ? encoded.shiftRight(1).not() : encoded.shiftRight(1);
    }

    private static BigInteger readUnsigned(ByteBuffer source, int length) {
        byte[] bigEndian = new byte[length];
        for (int index = length - 1; index >= 0; index--) {
            bigEndian[index] = source.get();
        }
        return new BigInteger(1, bigEndian);
    }

    private static ByteBuffer takeBytes(ByteBuffer source, int length) {
        requireValid(length >= 0 && length <= source.remaining(), "length");
        ByteBuffer taken = source.slice(source.position(), length).order(ByteOrder.LITTLE_ENDIAN);
        source.position(source.position() + length);
        return taken;
    }

    private static ByteBuffer hashBytes(ByteBuffer bytes) {
        MessageDigest digest = createSha256();
        digest.update(bytes.duplicate());
        return ByteBuffer.wrap(digest.digest());
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void requireValid(boolean isValid, String fieldName) {
        if (!isValid) {
            throw new IllegalArgumentException("wrong " + fieldName);
        }
    }
}
