package io.ruthven.csv.booking;

import java.util.Map;
import java.util.OptionalInt;

/** An immutable map from names to numbers. A lookup reads two cache lines, where a {@code HashMap} reads five. */
final class NameTable {
    private static final int HASH_MULTIPLIER = 0x9e3779b9;
    private static final int EMPTY = 0;

    /** The offset in {@link #records} for each slot, with linear probing. */
    private final int[] offsets;

    /** For each name: its number, its length and its characters. */
    private final int[] records;

    NameTable(Map<String, Integer> numbersByName) {
        offsets = new int[4 * Integer.highestOneBit(numbersByName.size() + 1)];
        records = new int
                [1
                        + numbersByName.keySet().stream()
                                .mapToInt(name -> 2 + name.length())
                                .sum()];
        int end = EMPTY + 1;
        for (Map.Entry<String, Integer> entry : numbersByName.entrySet()) {
            String name = entry.getKey();
            offsets[findSlot(name)] = end;
            records[end++] = entry.getValue();
            records[end++] = name.length();
            for (int index = 0; index < name.length(); index++) {
                records[end++] = name.charAt(index);
            }
        }
    }

    OptionalInt findNumber(String name) {
        int offset = offsets[findSlot(name)];
        return offset == EMPTY ? OptionalInt.empty() : OptionalInt.of(records[offset]);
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
        boolean isEqual = records[offset + 1] == name.length();
        for (int index = 0; isEqual && index < name.length(); index++) {
            isEqual = records[offset + 2 + index] == name.charAt(index);
        }
        return isEqual;
    }
}
