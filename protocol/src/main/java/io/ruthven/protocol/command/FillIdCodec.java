package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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
    private static final char FIRST_PRINTABLE = ' ';
    private static final char LAST_PRINTABLE = '~';

    /** The offsets of every fourth digit in the text of a UUID. Digits are processed eight to a word. */
    private static final int[] DIGIT_GROUP_OFFSETS = {0, 4, 9, 14, 19, 24, 28, 32};

    private static final int DIGIT_WORD_COUNT = 4;
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = EACH_BYTE << 7;

    private FillIdCodec() {}

    /** Writes {@code text}, or throws {@link InvalidCommandException}. */
    static void writeText(ByteWriter writer, CharSequence text) {
        int length = text.length();
        if (length == 0 || length > FillId.MAX_TEXT_LENGTH) {
            throw createInvalidTextError(text);
        }
        writer.reserve(1 + length);
        byte[] array = writer.getArray();
        int start = writer.getLength() + 1;
        int outOfRangeBits = 0;
        for (int index = 0; index < length; index++) {
            char character = text.charAt(index);
            outOfRangeBits |= (character - FIRST_PRINTABLE) | (LAST_PRINTABLE - character);
            array[start + index] = (byte) character;
        }
        if (outOfRangeBits < 0) {
            throw createInvalidTextError(text);
        }
        int tag = selectTag(array, start, length);
        if (tag == length) {
            writer.writeByte(tag).setLength(start + length);
            return;
        }
        long firstHalf = packDigits(loadDigits(array, start, 0)) | (packDigits(loadDigits(array, start, 1)) << 32);
        long secondHalf = packDigits(loadDigits(array, start, 2)) | (packDigits(loadDigits(array, start, 3)) << 32);
        writer.writeByte(tag).writeLong(firstHalf).writeLong(secondHalf);
    }

    /** Writes the lower-case text of the UUID with the given bits. */
    static void writeUuid(ByteWriter writer, long highBits, long lowBits) {
        writer.writeByte(LOWER_CASE_UUID).writeLong(Long.reverseBytes(highBits)).writeLong(Long.reverseBytes(lowBits));
    }

    /** Advances over one text and checks that its encoding is canonical. */
    static void skipText(ByteReader reader) {
        int tag = reader.readUnsignedByte();
        byte[] array = reader.getArray();
        int start = reader.skip(getTextBytes(tag));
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
        long lowerCase = 0;
        long upperCase = 0;
        for (int index = 0; index < DIGIT_WORD_COUNT; index++) {
            long digits = loadDigits(text, start, index);
            long lower = matchRange(digits, 'a', 'f');
            long upper = matchRange(digits, 'A', 'F');
            if ((matchRange(digits, '0', '9') | lower | upper) != HIGH_BITS) {
                return length;
            }
            lowerCase |= lower;
            upperCase |= upper;
        }
        if (upperCase == 0) {
            return LOWER_CASE_UUID;
        }
        return lowerCase == 0 ? UPPER_CASE_UUID : length;
    }

    /** Returns eight digits of the UUID text at {@code start}, with the first in the lowest byte. */
    private static long loadDigits(byte[] text, int start, int wordIndex) {
        return Bytes.getInt(text, start + DIGIT_GROUP_OFFSETS[2 * wordIndex])
                | ((long) Bytes.getInt(text, start + DIGIT_GROUP_OFFSETS[2 * wordIndex + 1]) << Integer.SIZE);
    }

    /** Returns the high bit of each of eight ASCII {@code characters} that is from {@code first} to {@code last}. */
    private static long matchRange(long characters, char first, char last) {
        return (characters + (0x80 - first) * EACH_BYTE) & ~(characters + (0x7F - last) * EACH_BYTE) & HIGH_BITS;
    }

    /** Converts eight hexadecimal digits to four bytes. Only letters have bit 6, and their low bits lack 9. */
    private static long packDigits(long digits) {
        long values = (digits & (0x0F * EACH_BYTE)) + 9 * ((digits >>> 6) & EACH_BYTE);
        long bytes = ((values << 4) | (values >>> 8)) & 0x00FF00FF00FF00FFL;
        bytes = (bytes | (bytes >>> 8)) & 0x0000FFFF0000FFFFL;
        return (bytes | (bytes >>> 16)) & 0xFFFFFFFFL;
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

    /** Returns the number of bytes that follow {@code tag}. */
    static int getTextBytes(int tag) {
        return tag > FillId.MAX_TEXT_LENGTH ? UUID_BYTES : tag;
    }

    private static boolean isPrintable(int character) {
        return character >= FIRST_PRINTABLE && character <= LAST_PRINTABLE;
    }

    private static InvalidCommandException createInvalidTextError(CharSequence text) {
        return new InvalidCommandException(
                "fill_id \"" + text + "\" must be 1 to " + FillId.MAX_TEXT_LENGTH + " printable ASCII characters");
    }
}
