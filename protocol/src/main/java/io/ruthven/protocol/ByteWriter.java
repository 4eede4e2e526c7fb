package io.ruthven.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends values to a growing, reusable array. {@link ByteReader} is its inverse. */
public final class ByteWriter {
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
    private static final int VARINT_BITS_PER_WORD = 56;
    private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    private final @Nullable GatherBuffer owner;
    private byte[] array;
    private int length;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
        this(initialCapacity, null);
    }

    ByteWriter(int initialCapacity, @Nullable GatherBuffer owner) {
        this.owner = owner;
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which is valid until the next write. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Truncates the contents, or extends them over bytes stored directly after {@link #reserve}. */
    public void setLength(int length) {
        this.length = length;
    }

    public void clear() {
        length = 0;
    }

    /** Ensures capacity for {@code byteCount} more bytes. */
    public void reserve(int byteCount) {
        if (byteCount > array.length - length) {
            int doubledLength = (int) Math.min(2L * array.length, MAX_ARRAY_LENGTH);
            array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), doubledLength));
        }
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        array[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeShort(int value) {
        reserve(Short.BYTES);
        Bytes.putShort(array, length, value);
        length += Short.BYTES;
        return this;
    }

    public ByteWriter writeInt(int value) {
        reserve(Integer.BYTES);
        Bytes.putInt(array, length, value);
        length += Integer.BYTES;
        return this;
    }

    public ByteWriter writeLong(long value) {
        reserve(Long.BYTES);
        Bytes.putLong(array, length, value);
        length += Long.BYTES;
        return this;
    }

    /** Writes unsigned LEB128. Up to 56 bits, no branch depends on the length, and 8 bytes are stored. */
    public ByteWriter writeVarLong(long value) {
        reserve(Long.BYTES);
        long groups = (value & 0x0FFF_FFFFL) | ((value << 4) & 0x0FFF_FFFF_0000_0000L);
        groups = (groups & 0x0000_3FFF_0000_3FFFL) | ((groups << 2) & 0x3FFF_0000_3FFF_0000L);
        groups = (groups & 0x007F_007F_007F_007FL) | ((groups << 1) & 0x7F00_7F00_7F00_7F00L);
        if (value >>> VARINT_BITS_PER_WORD != 0) {
            return writeLong(groups | CONTINUATION_BITS).writeVarLong(value >>> VARINT_BITS_PER_WORD);
        }
        int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) & -Byte.SIZE;
        Bytes.putLong(array, length, groups | (CONTINUATION_BITS & ((1L << lastByteShift) - 1)));
        length += lastByteShift / Byte.SIZE + 1;
        return this;
    }

    public ByteWriter writeSignedVarLong(long value) {
        return writeVarLong(Bytes.encodeZigzag(value));
    }

    /** Writes the ordinal, so the order of the constants is part of the format. */
    @SuppressWarnings("EnumOrdinal")
    public ByteWriter writeEnum(Enum<?> value) {
        return writeVarLong(value.ordinal());
    }

    public ByteWriter writeUuid(UUID value) {
        return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
    }

    /** Writes bytes without a length prefix. */
    public ByteWriter writeRaw(byte[] source, int offset, int byteCount) {
        reserve(byteCount);
        System.arraycopy(source, offset, array, length, byteCount);
        length += byteCount;
        return this;
    }

    /** Like {@link #writeRaw}, for a whole array that never changes. The writer of a {@link GatherBuffer} does not copy it. */
    public ByteWriter writeImmutable(byte[] source) {
        if (owner == null) {
            return writeRaw(source, 0, source.length);
        }
        owner.insertArray(source);
        return this;
    }

    /** Writes a varint length and the bytes. */
    public ByteWriter writeBytes(byte[] source) {
        return writeVarLong(source.length).writeRaw(source, 0, source.length);
    }

    public ByteWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes a varint count and the elements. */
    public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
        writeVarLong(elements.size());
        for (T element : elements) {
            encoder.accept(element, this);
        }
        return this;
    }
}
