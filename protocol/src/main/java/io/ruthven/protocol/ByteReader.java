package io.ruthven.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** A reusable cursor over untrusted bytes. A read beyond the limit throws {@link MalformedDataException}. */
public final class ByteReader {
    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    private byte[] array;
    private int offset;
    private int limit;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.limit = offset + length;
    }

    public ByteReader wrap(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.limit = offset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return limit - offset;
    }

    public boolean hasRemaining() {
        return offset < limit;
    }

    /** Advances by {@code byteCount} bytes and returns the offset of the first of them. */
    public int skip(int byteCount) {
        if (byteCount < 0 || byteCount > limit - offset) {
            throw new MalformedDataException("expected " + byteCount + " more bytes, found " + getRemaining());
        }
        offset += byteCount;
        return offset - byteCount;
    }

    public void requireEnd() {
        if (hasRemaining()) {
            throw new MalformedDataException("expected the end of the data, found " + getRemaining() + " more bytes");
        }
    }

    public int readUnsignedByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readVarInt(1) == 1;
    }

    public int readUnsignedShort() {
        return Bytes.getUnsignedShort(array, skip(Short.BYTES));
    }

    public int readInt() {
        return Bytes.getInt(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return Bytes.getLong(array, skip(Long.BYTES));
    }

    /** Reads unsigned LEB128. Only the shortest encoding of a value is valid, so equal values have equal bytes. */
    public long readVarLong() {
        if (offset > array.length - Long.BYTES) {
            return readVarLongBytewise();
        }
        // Lengths vary unpredictably, so up to 8 bytes are decoded from one word without a branch on the length.
        long word = Bytes.getLong(array, offset);
        long stopBits = ~word & CONTINUATION_BITS;
        int lastByteIndex = Long.numberOfTrailingZeros(stopBits) / Byte.SIZE;
        long value = word & ~CONTINUATION_BITS & ((stopBits & -stopBits) - 1);
        if (stopBits == 0 || (value | 1) >>> (lastByteIndex * Byte.SIZE) == 0) {
            return readVarLongBytewise();
        }
        skip(lastByteIndex + 1);
        value = (value & 0x007F007F007F007FL) | ((value & 0x7F007F007F007F00L) >>> 1);
        value = (value & 0x00003FFF00003FFFL) | ((value & 0x3FFF00003FFF0000L) >>> 2);
        return (value & 0x000000000FFFFFFFL) | ((value & 0x0FFFFFFF00000000L) >>> 4);
    }

    private long readVarLongBytewise() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            long next = array[skip(1)];
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                if ((next == 0 && shift > 0) || (next > 1 && shift == 63)) {
                    break;
                }
                return value;
            }
        }
        throw new MalformedDataException("varint is not the shortest encoding of a 64-bit value");
    }

    public long readSignedVarLong() {
        return Bytes.decodeZigzag(readVarLong());
    }

    /** Reads a varint in the range 0 to {@code max}. */
    public int readVarInt(int max) {
        long value = readVarLong();
        if (value < 0 || value > max) {
            throw new MalformedDataException("value " + Long.toUnsignedString(value) + " exceeds the limit " + max);
        }
        return (int) value;
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        return constants[readVarInt(constants.length - 1)];
    }

    public UUID readUuid() {
        return new UUID(readLong(), readLong());
    }

    public byte[] readRaw(int byteCount) {
        int start = skip(byteCount);
        return Arrays.copyOfRange(array, start, start + byteCount);
    }

    public byte[] readBytes() {
        return readRaw(readVarInt(getRemaining()));
    }

    public String readString() {
        int byteCount = readVarInt(getRemaining());
        return byteCount == 0 ? "" : new String(array, skip(byteCount), byteCount, StandardCharsets.UTF_8);
    }

    /** Reads a varint count and the elements, each of which occupies at least one byte. */
    public <T> List<T> readList(Function<ByteReader, T> decoder) {
        List<T> elements = new ArrayList<>();
        for (int count = readVarInt(getRemaining()); count > 0; count--) {
            elements.add(decoder.apply(this));
        }
        return elements;
    }
}
