package io.ruthven.fix;

/** Iterates over the fields of a message's text. A data field, whose length precedes it, may contain the delimiter. */
final class FieldCursor {
    static final char DELIMITER = '\001';

    private static final int MAX_DIGIT_COUNT = 9;

    /** Every other data field has the tag after that of its length. */
    private static final int SIGNATURE = 89;

    private static final int SIGNATURE_LENGTH = 93;

    private final String message;
    private int dataLength;

    int tag;
    int fieldStart;
    int valueStart;
    int valueEnd = -1;

    FieldCursor(String message) {
        this.message = message;
    }

    /** Returns false at the end of the message, or at an invalid field, which then starts at {@link #fieldStart}. */
    boolean nextField() {
        fieldStart = valueEnd + 1;
        valueStart = message.indexOf('=', fieldStart) + 1;
        int dataTag = tag == SIGNATURE_LENGTH ? SIGNATURE : tag + 1;
        tag = parseDigits(fieldStart, valueStart - 1);
        if (tag == 0) {
            return false;
        }
        valueEnd = message.indexOf(DELIMITER, valueStart + (tag == dataTag ? dataLength : 0));
        dataLength = isDataLength(tag) ? parseValue() : 0;
        return valueEnd >= 0;
    }

    /** Returns the value as a positive integer, or 0 if it is none. */
    int parseValue() {
        return parseDigits(valueStart, valueEnd);
    }

    private int parseDigits(int start, int end) {
        int value = 0;
        for (int index = start; index < end; index++) {
            int digit = message.charAt(index) - '0';
            if (digit < 0 || digit > 9 || index - start == MAX_DIGIT_COUNT) {
                return 0;
            }
            value = value * 10 + digit;
        }
        return value;
    }

    /** Returns whether {@code tag} is the length of a data field in FIX 4.2 to 5.0 SP2. */
    private static boolean isDataLength(int tag) {
        return switch (tag) {
            case 90, 93, 95, 212, 348, 350, 352, 354, 356, 358, 360, 362, 364, 445, 618, 621 -> true;
            case 1184, 1277, 1280, 1282, 1397, 1401, 1403, 1468 -> true;
            default -> false;
        };
    }
}
