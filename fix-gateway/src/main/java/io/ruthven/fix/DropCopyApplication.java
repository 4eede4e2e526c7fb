package io.ruthven.fix;

import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.field.MsgSeqNum;

/** Passes reports to the booker. If a callback throws, the session does not advance its inbound sequence number. */
final class DropCopyApplication extends ApplicationAdapter {
    private final ReportBooker booker;
    private final SessionLog log;

    DropCopyApplication(ReportBooker booker, SessionLog log) {
        this.booker = booker;
        this.log = log;
    }

    @Override
    public void fromApp(Message message, SessionID sessionId) throws FieldNotFound {
        booker.addReport(message.toRawString());
        log.removeMessagesThrough(message.getHeader().getInt(MsgSeqNum.FIELD));
    }

    /** Keeps the report with this sequence number if the session consumes it without having delivered it. */
    void keepIfUndelivered(int sequenceNumber) {
        String message = log.removeMessage(sequenceNumber);
        if (message != null) {
            booker.addUnbooked(message, "rejected by the FIX session layer; the gateway's log has the cause");
        }
    }
}
