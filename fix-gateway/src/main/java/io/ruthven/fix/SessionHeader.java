package io.ruthven.fix;

import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;

/**
 * The fields of a message that the session layer reads.
 *
 * @param messageType empty if absent
 * @param sequenceNumber 0 if absent or invalid
 * @param text a message of those fields alone
 */
record SessionHeader(String messageType, int sequenceNumber, String text) {
    private static final int TYPICAL_LENGTH = 128;

    static SessionHeader parse(String message) {
        String messageType = "";
        int sequenceNumber = 0;
        StringBuilder text = new StringBuilder(TYPICAL_LENGTH);
        for (FieldCursor cursor = new FieldCursor(message); cursor.nextField(); ) {
            if (cursor.tag == MsgType.FIELD) {
                messageType = message.substring(cursor.valueStart, cursor.valueEnd);
            } else if (cursor.tag == MsgSeqNum.FIELD) {
                sequenceNumber = cursor.parseValue();
            }
            if (isSessionTag(cursor.tag)) {
                text.append(message, cursor.fieldStart, cursor.valueEnd + 1);
            }
        }
        return new SessionHeader(messageType, sequenceNumber, text.toString());
    }

    /** BeginString, MsgSeqNum, MsgType, PossDupFlag, SenderCompID, SendingTime, TargetCompID and OrigSendingTime. */
    private static boolean isSessionTag(int tag) {
        return switch (tag) {
            case 8, 34, 35, 43, 49, 52, 56, 122 -> true;
            default -> false;
        };
    }
}
