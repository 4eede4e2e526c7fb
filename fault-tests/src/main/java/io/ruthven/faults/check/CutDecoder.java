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
import java.util.stream.Stream;

/** A second reader of docs/cut-format.md. It takes the scales from the {@link Script}, not from the file. */
public final class CutDecoder {
    private static final int DIGEST_BYTES = 32;
    private static final int ROWS_SECTION = 6;

    private final long position;
    private final List<ByteBuffer> chunks = new ArrayList<>();

    /** Throws {@link IllegalArgumentException} unless the lengths, checksums and row count agree. */
    CutDecoder(byte[] bytes) {
        ByteBuffer file = ByteBuffer.wrap(bytes);
        requireValid(takeBytes(file, 8).equals(US_ASCII.encode("RUTHVCUT")), "magic number");
        ByteBuffer prefix = takeBytes(file, 24);
        requireValid(prefix.getInt() == 1, "format version");
        int partCount = prefix.getInt();
        position = prefix.getLong();
        ByteBuffer partTable = takeBytes(file, partCount * (Integer.BYTES + DIGEST_BYTES));
        ByteBuffer manifest = file.slice(0, file.position());
        requireValid(hashBytes(manifest).equals(takeBytes(file, DIGEST_BYTES)), "root checksum");
        for (int index = 0; index < partCount; index++) {
            ByteBuffer part = takeBytes(file, partTable.getInt());
            requireValid(hashBytes(part).equals(takeBytes(partTable, DIGEST_BYTES)), "checksum of part " + index);
            if (index > 0 && part.getInt(0) == ROWS_SECTION) {
                chunks.add(part);
            }
        }
        requireValid(!file.hasRemaining(), "length");
        requireValid(chunks.stream().mapToLong(CutDecoder::getRowCount).sum() == prefix.getLong(), "row count");
    }

    public static String computeDigest(byte[] bytes) {
        return HexFormat.of().formatHex(createSha256().digest(bytes));
    }

    long getPosition() {
        return position;
    }

    Stream<Row> streamRows() {
        return chunks.stream().flatMap(chunk -> decodeChunk(chunk).stream());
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
