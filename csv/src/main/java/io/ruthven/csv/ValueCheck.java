package io.ruthven.csv;

import java.util.Arrays;

/** Runs a check that depends only on the values of some fields, unless a recent row has passed with the same values. */
final class ValueCheck implements Runnable {
    private static final int SLOT_COUNT = 1 << 13;

    /** One cache line. Longer values are checked in every row. */
    private static final int SLOT_LENGTH = 32;

    private final RowBuffer row;
    private final int[] fieldIndexes;
    private final Runnable check;

    /** For each field, its length plus one and then its characters, so that no key matches an unused slot. */
    private final char[] key = new char[SLOT_LENGTH];

    private final char[] passedKeys = new char[SLOT_COUNT * SLOT_LENGTH];

    ValueCheck(RowBuffer row, int[] fieldIndexes, Runnable check) {
        this.row = row;
        this.fieldIndexes = fieldIndexes;
        this.check = check;
    }

    @Override
    public void run() {
        int keyLength = 0;
        int hash = 0;
        for (int fieldIndex : fieldIndexes) {
            int length = row.getLength(fieldIndex);
            if (keyLength + length >= SLOT_LENGTH) {
                check.run();
                return;
            }
            key[keyLength++] = (char) (length + 1);
            for (int index = 0; index < length; index++) {
                key[keyLength] = row.getCharacters()[row.getOffset(fieldIndex) + index];
                hash = 31 * hash + key[keyLength++];
            }
        }
        int offset = (hash & (SLOT_COUNT - 1)) * SLOT_LENGTH;
        if (!Arrays.equals(key, 0, keyLength, passedKeys, offset, offset + keyLength)) {
            check.run();
            System.arraycopy(key, 0, passedKeys, offset, keyLength);
        }
    }
}
