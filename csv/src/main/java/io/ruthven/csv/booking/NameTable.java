package io.ruthven.csv.booking;

import java.util.Map;
import java.util.OptionalInt;

/** An immutable map from names to numbers. A lookup reads two cache lines, where a {@code HashMap} reads five. */
final class NameTable {
    private static final int HASH_MULTIPLIER = 0x9e3779b9;
    private static final int EMPTY = 0;
    private static final int HEADER_LENGTH = 3;

    /** The offset in {@link #records} for each slot, with linear probing. */
    private final int[] offsets;

    /** For each name: the two halves of its number, its length and its characters. */
    private final char[] records;

    NameTable(Map<String, Integer> numbersByName) {
        offsets = new int[2 * Integer.highestOneBit(numbersByName.size() * 3 / 2 + 1)];
        records = new char
                [1
                        + numbersByName.keySet().stream()
                                .mapToInt(name -> HEADER_LENGTH + name.length())
                                .sum()];
        int end = EMPTY + 1;
        for (Map.Entry<String, Integer> entry : numbersByName.entrySet()) {
            String name = entry.getKey();
            offsets[findSlot(name)] = end;
            int number = entry.getValue();
            records[end++] = (char) (number >>> Character.SIZE);
            records[end++] = (char) number;
            records[end++] = (char) name.length();
            for (int index = 0; index < name.length(); index++) {
                records[end++] = name.charAt(index);
            }
        }
    }

    OptionalInt findNumber(String name) {
        int offset = offsets[findSlot(name)];
        return offset == EMPTY
                ? OptionalInt.empty()
                : OptionalInt.of((records[offset] << Character.SIZE) | records[offset + 1]);
    }

    /** Returns the slot of {@code name}, or else the empty one that it would take. */
    private int findSlot(String name) {
        int mask = offsets.length - 1;
        int slot = (name.hashCode() * HASH_MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
        while (offsets[slot] != EMPTY && !hasName(offsets[slot], name)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean hasName(int offset, String name) {
        boolean isEqual = records[offset + 2] == name.length();
        for (int index = 0; isEqual && index < name.length(); index++) {
            isEqual = records[offset + HEADER_LENGTH + index] == name.charAt(index);
        }
        return isEqual;
    }
}
