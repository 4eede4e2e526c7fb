package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.UUID;

/**
 * Encodes the text of a fill ID as a tag byte and a payload. Tags 1 to 64 are the length of plain text. UUID text in
 * one letter case must be packed into 16 bytes, so that each text has exactly one encoding.
 */
final class FillIdCodec {
    static final int MAX_ENCODED_LENGTH = 2 * Short.BYTES + 1 + FillId.MAX_TEXT_LENGTH;

    private static final int LOWER_CASE_UUID = 65;
    private static final int UPPER_CASE_UUID = 66;
    private static final int UUID_TEXT_LENGTH = 36;
    private static final int UUID_BYTES = 16;
    private static final int[] DIGIT_PAIR_OFFSETS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

    private static final int LOWER_CASE = 0x10;
    private static final int UPPER_CASE = 0x20;
    private static final int NOT_PACKABLE = LOWER_CASE | UPPER_CASE;

    /** Maps a byte to its hexadecimal value and letter case. */
    private static final byte[] DIGITS = new byte[256];

    static {
        Arrays.fill(DIGITS, (byte) NOT_PACKABLE);
        for (int value = 0; value < 10; value++) {
            DIGITS['0' + value] = (byte) value;
        }
        for (int value = 10; value < 16; value++) {
            DIGITS['a' + value - 10] = (byte) (value | LOWER_CASE);
            DIGITS['A' + value - 10] = (byte) (value | UPPER_CASE);
        }
    }

    private FillIdCodec() {}

    static void checkText(CharSequence text) {
        boolean valid = !text.isEmpty() && text.length() <= FillId.MAX_TEXT_LENGTH;
        for (int index = 0; valid && index < text.length(); index++) {
            valid = isPrintable(text.charAt(index));
        }
        if (!valid) {
            throw new InvalidCommandException(
                    "fill_id \"" + text + "\" must be 1 to " + FillId.MAX_TEXT_LENGTH + " printable ASCII characters");
        }
    }

    /** Writes {@code text}, which has passed {@link #checkText}. */
    static void writeText(ByteWriter writer, CharSequence text) {
        int length = text.length();
        writer.reserve(1 + length);
        byte[] array = writer.getArray();
        int start = writer.getLength() + 1;
        for (int index = 0; index < length; index++) {
            array[start + index] = (byte) text.charAt(index);
        }
        int tag = selectTag(array, start, length);
        array[start - 1] = (byte) tag;
        if (tag != length) {
            for (int index = 0; index < UUID_BYTES; index++) {
                int pair = start + DIGIT_PAIR_OFFSETS[index];
                array[start + index] = (byte) ((DIGITS[array[pair]] << 4) | (DIGITS[array[pair + 1]] & 0xF));
            }
        }
        writer.setLength(start + (tag == length ? length : UUID_BYTES));
    }

    /** Writes the lower-case text of the UUID with the given bits. */
    static void writeUuid(ByteWriter writer, long highBits, long lowBits) {
        writer.writeByte(LOWER_CASE_UUID).writeLong(Long.reverseBytes(highBits)).writeLong(Long.reverseBytes(lowBits));
    }

    /** Advances over one text and checks that its encoding is canonical. */
    static void skipText(ByteReader reader) {
        int tag = reader.readUnsignedByte();
        byte[] array = reader.getArray();
        int start = reader.skip(tag > FillId.MAX_TEXT_LENGTH ? UUID_BYTES : tag);
        boolean canonical = tag == LOWER_CASE_UUID
                || (tag == UPPER_CASE_UUID ? containsLetter(array, start) : isPlainText(array, start, tag));
        if (!canonical) {
            throw new MalformedDataException("fill ID with tag " + tag + " is not canonical");
        }
    }

    static String readText(ByteReader reader) {
        int start = reader.getOffset() + 1;
        skipText(reader);
        byte[] array = reader.getArray();
        int tag = array[start - 1];
        if (tag <= FillId.MAX_TEXT_LENGTH) {
            return new String(array, start, tag, StandardCharsets.US_ASCII);
        }
        ByteBuffer bits = ByteBuffer.wrap(array, start, UUID_BYTES);
        String text = new UUID(bits.getLong(), bits.getLong()).toString();
        return tag == UPPER_CASE_UUID ? text.toUpperCase(Locale.ROOT) : text;
    }

    private static int selectTag(byte[] text, int start, int length) {
        if (length != UUID_TEXT_LENGTH
                || text[start + 8] != '-'
                || text[start + 13] != '-'
                || text[start + 18] != '-'
                || text[start + 23] != '-') {
            return length;
        }
        int flags = 0;
        for (int offset : DIGIT_PAIR_OFFSETS) {
            flags |= DIGITS[text[start + offset] & 0xFF] | DIGITS[text[start + offset + 1] & 0xFF];
        }
        return switch (flags & NOT_PACKABLE) {
            case NOT_PACKABLE -> length;
            case UPPER_CASE -> UPPER_CASE_UUID;
            default -> LOWER_CASE_UUID;
        };
    }

    private static boolean isPlainText(byte[] text, int start, int length) {
        if (length == 0 || length > FillId.MAX_TEXT_LENGTH) {
            return false;
        }
        for (int index = start; index < start + length; index++) {
            if (!isPrintable(text[index])) {
                return false;
            }
        }
        return selectTag(text, start, length) == length;
    }

    private static boolean containsLetter(byte[] uuid, int start) {
        for (int index = start; index < start + UUID_BYTES; index++) {
            if ((uuid[index] & 0xF) > 9 || (uuid[index] & 0xF0) > 0x90) {
                return true;
            }
        }
        return false;
    }

    private static boolean isPrintable(int character) {
        return character >= ' ' && character <= '~';
    }
}
