package io.ruthven.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Appends values to a growing, reusable array. {@link ByteReader} is its inverse. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] array;
    private int length;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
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
            array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), array.length * 2));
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

    /** Writes unsigned LEB128. */
    public ByteWriter writeVarLong(long value) {
        reserve(MAX_VARINT_BYTES);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            array[length++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        array[length++] = (byte) remaining;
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
