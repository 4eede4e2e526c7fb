package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.slice.Slices;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * Hashes of the two strings that follow the ID in each entry of a part: an account's name and desk, or an instrument's
 * symbol and currency. It takes 5 bytes per entry. See journal/design/read-indexes.md. Immutable.
 */
final class PartIndex {
    private static final long HASH_MULTIPLIER = 0x100000001B3L;

    /** Sorted. The lowest bit is set if the name consists of digits. */
    private final int[] nameHashes;

    /** In the order of the entries. */
    private final byte[] deskHashes;

    private final boolean hasNumericName;

    PartIndex(EntryPart part) {
        nameHashes = new int[part.entryLengths.length];
        deskHashes = new byte[nameHashes.length];
        int[] nextIndex = {0};
        part.forEachEntry(entry -> {
            entry.readVarLong();
            nameHashes[nextIndex[0]] = hashName(entry);
            deskHashes[nextIndex[0]++] = hashDesk(entry);
        });
        Arrays.sort(nameHashes);
        hasNumericName = Arrays.stream(nameHashes).anyMatch(PartIndex::isNumeric);
    }

    boolean hasNumericName() {
        return hasNumericName;
    }

    boolean hasNameHash(int hash) {
        return Arrays.binarySearch(nameHashes, hash) >= 0;
    }

    /** Returns the index of the first entry from {@code fromIndex} with this hash, or the entry count. */
    int findDeskHash(byte hash, int fromIndex) {
        int index = fromIndex;
        while (index < deskHashes.length && deskHashes[index] != hash) {
            index++;
        }
        return index;
    }

    static boolean isNumeric(int nameHash) {
        return (nameHash & 1) != 0;
    }

    /** Reads a string. Two that are equal in lower case have equal hashes. */
    static int hashName(ByteReader reader) {
        return hashString(reader, name -> name.toLowerCase(Locale.ROOT));
    }

    /** Reads a string. Two that {@link String#equalsIgnoreCase} accepts have equal hashes. */
    static byte hashDesk(ByteReader reader) {
        return (byte) (hashString(reader, PartIndex::foldCase) >>> 1);
    }

    private static String foldCase(String text) {
        int[] codePoints = text.codePoints()
                .map(codePoint -> Character.toLowerCase(Character.toUpperCase(codePoint)))
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    /** {@code caseFolder} must map ASCII text to lower case, because it runs only on other text. */
    private static int hashString(ByteReader reader, UnaryOperator<String> caseFolder) {
        int length = reader.readVarInt(reader.getRemaining());
        int start = reader.skip(length);
        byte[] bytes = reader.getArray();
        for (int offset = start; offset < start + length; offset++) {
            if (bytes[offset] < 0) {
                byte[] folded = caseFolder
                        .apply(new String(bytes, start, length, StandardCharsets.UTF_8))
                        .getBytes(StandardCharsets.UTF_8);
                return hashBytes(folded, 0, folded.length);
            }
        }
        return hashBytes(bytes, start, length);
    }

    private static int hashBytes(byte[] bytes, int start, int length) {
        long hash = length;
        boolean isNumeric = length > 0;
        for (int offset = start; offset < start + length; offset++) {
            int value = bytes[offset];
            isNumeric &= value >= '0' && value <= '9';
            hash = (hash + (value >= 'A' && value <= 'Z' ? value - 'A' + 'a' : value)) * HASH_MULTIPLIER;
        }
        return (int) Slices.mixBits(hash) << 1 | (isNumeric ? 1 : 0);
    }
}
