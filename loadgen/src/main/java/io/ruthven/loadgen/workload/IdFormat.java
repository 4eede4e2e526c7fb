package io.ruthven.loadgen.workload;

import io.ruthven.protocol.Bytes;

/** The text form of generated fill IDs. */
public enum IdFormat {
    /** A random version 4 UUID in lower case. */
    UUID,
    /** The decimal sequence number. */
    COUNTER,
    /** 64 random printable characters, the maximum length. */
    LONG,
    /** 32 blocks of "Aa" or "BB", so that all IDs have the same {@link String#hashCode}. */
    COLLIDING,
    /** Ten sources in turn, each with UUIDs, a counter or random text of its own length. */
    MIXED,
    /** Ten sources in turn, each with UUIDs. */
    MULTI_SOURCE;

    public static final int MAX_LENGTH = 64;
    private static final int MIN_TEXT_LENGTH = 12;
    private static final int MIXED_SOURCE_COUNT = 10;

    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;

    /** Returns how many consecutive source IDs one gateway uses. */
    public int getSourceCount() {
        return this == MIXED || this == MULTI_SOURCE ? MIXED_SOURCE_COUNT : 1;
    }

    int getSourceOffset(long sequence) {
        return (int) (sequence % getSourceCount());
    }

    /** Writes the ID of fill {@code sequence} at the start of {@code target} and returns its length. */
    int writeId(long seed, long sequence, byte[] target) {
        return switch (this) {
            case UUID, MULTI_SOURCE ->
                writeUuid(RandomBits.getLong(seed, sequence), RandomBits.getLong(~seed, sequence), target);
            case COUNTER -> writeDecimal(sequence + 1, target);
            case LONG -> writeRandomText(seed, sequence, target);
            case COLLIDING -> writeCollidingText(sequence, target);
            case MIXED -> writeMixedId(seed, sequence, target);
        };
    }

    private static int writeMixedId(long seed, long sequence, byte[] target) {
        long sourceBits = RandomBits.getLong(seed, sequence % MIXED_SOURCE_COUNT);
        return switch ((int) (sourceBits & 3)) {
            case 0 -> UUID.writeId(seed, sequence, target);
            case 1 -> COUNTER.writeId(seed, sequence / MIXED_SOURCE_COUNT, target);
            default ->
                writeRandomText(seed, sequence, target)
                        - (int) RandomBits.scaleToBound(sourceBits, MAX_LENGTH - MIN_TEXT_LENGTH + 1);
        };
    }

    private static int writeUuid(long first, long second, byte[] target) {
        long secondAndThirdGroups = encodeHex(first >>> 32);
        long fourthAndFifthGroups = encodeHex(second);
        Bytes.putLong(target, 0, encodeHex(first));
        Bytes.putInt(target, 9, (int) secondAndThirdGroups);
        Bytes.putInt(target, 14, (int) (secondAndThirdGroups >>> 32));
        Bytes.putInt(target, 19, (int) fourthAndFifthGroups);
        Bytes.putInt(target, 24, (int) (fourthAndFifthGroups >>> 32));
        Bytes.putLong(target, 28, encodeHex(second >>> 32));
        for (int offset = 8; offset <= 23; offset += 5) {
            target[offset] = '-';
        }
        target[14] = '4';
        target[19] = (byte) "89ab".charAt((int) (second & 3));
        return 36;
    }

    /** Expands the low 32 bits to eight hexadecimal digits, one per byte. */
    private static long encodeHex(long bits) {
        long digits = bits & 0xFFFFFFFFL;
        digits = (digits | (digits << 16)) & 0x0000FFFF0000FFFFL;
        digits = (digits | (digits << 8)) & 0x00FF00FF00FF00FFL;
        digits = (digits | (digits << 4)) & 0x0F0F0F0F0F0F0F0FL;
        long letterFlags = ((digits + 6 * LOW_BIT_OF_EACH_BYTE) >>> 4) & LOW_BIT_OF_EACH_BYTE;
        return digits + '0' * LOW_BIT_OF_EACH_BYTE + letterFlags * ('a' - '9' - 1);
    }

    private static int writeDecimal(long value, byte[] target) {
        int length = 1;
        for (long power = 10; power <= value; power *= 10) {
            length++;
        }
        long remaining = value;
        for (int offset = length - 1; offset >= 0; offset--) {
            target[offset] = (byte) ('0' + remaining % 10);
            remaining /= 10;
        }
        return length;
    }

    private static int writeRandomText(long seed, long sequence, byte[] target) {
        for (int offset = 0; offset < MAX_LENGTH; offset += Long.BYTES) {
            long sixBitValues = RandomBits.getLong(seed, sequence * MAX_LENGTH + offset) & (63 * LOW_BIT_OF_EACH_BYTE);
            Bytes.putLong(target, offset, sixBitValues + '0' * LOW_BIT_OF_EACH_BYTE);
        }
        return MAX_LENGTH;
    }

    private static int writeCollidingText(long sequence, byte[] target) {
        for (int offset = 0; offset < MAX_LENGTH; offset++) {
            String block = ((sequence >>> (offset / 2)) & 1) == 0 ? "Aa" : "BB";
            target[offset] = (byte) block.charAt(offset % 2);
        }
        return MAX_LENGTH;
    }
}
