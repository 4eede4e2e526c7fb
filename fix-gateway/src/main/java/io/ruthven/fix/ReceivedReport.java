package io.ruthven.fix;

/** A report and its MsgSeqNum, which is 0 if absent or invalid. */
record ReceivedReport(int sequenceNumber, String message) {}
