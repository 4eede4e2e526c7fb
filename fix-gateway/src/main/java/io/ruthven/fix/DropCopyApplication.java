package io.ruthven.fix;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.SessionID;
import quickfix.field.BeginSeqNo;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.OrigSendingTime;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SendingTime;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/** Follows the session-level messages, to admit a connection's reports and to detect reports that never arrived. */
final class DropCopyApplication extends ApplicationAdapter {
    /** QuickFIX/J shows this condition to the application only in the text of its Logout. */
    private static final String SEQUENCE_TOO_LOW = "MsgSeqNum too low";

    private static final int NO_SESSION_STATUS = -1;

    private final ReportFilter filter;
    private final SequenceStore store;
    private final GatewaySettings settings;
    private volatile ReportFilter.@Nullable Connection connection;
    private volatile boolean isStopping;
    private volatile Instant idleTime = Instant.EPOCH;

    /** Whether an earlier connection had logged on in the current sequence. */
    private boolean isResumed;

    /** Whether the latest Logon has ResetSeqNumFlag. */
    private boolean announcesReset;

    DropCopyApplication(ReportFilter filter, SequenceStore store, GatewaySettings settings) {
        this.filter = filter;
        this.store = store;
        this.settings = settings;
    }

    /** The venue's day continues after the gateway's own Logout, which therefore does not complete the sequence. */
    void markStopping() {
        isStopping = true;
    }

    /** Returns the last time at which the venue had nothing more to send, and the session had counted its earlier messages. */
    Instant getIdleTime() {
        return idleTime;
    }

    @Override
    public void fromAdmin(Message message, SessionID sessionId) throws FieldNotFound, RejectLogon {
        switch (message.getHeader().getString(MsgType.FIELD)) {
            case MsgType.LOGON -> handleLogon(message);
            case MsgType.HEARTBEAT -> handleHeartbeat(message);
            case MsgType.LOGOUT -> handleLogout(message);
            case MsgType.SEQUENCE_RESET -> handleSequenceReset(message);
            case MsgType.RESEND_REQUEST -> handleResendRequest(message);
            default -> {}
        }
    }

    @Override
    public void toAdmin(Message message, SessionID sessionId) {
        message.getOptionalString(Text.FIELD)
                .filter(text -> text.startsWith(SEQUENCE_TOO_LOW))
                .ifPresent(text -> store.rewindInbound("the venue's sequence number decreased (" + text + ")"));
    }

    @Override
    public void onLogon(SessionID sessionId) {
        isResumed = store.getPhase() != SessionState.Phase.UNUSED;
        if (announcesReset) {
            store.recordAnnouncedReset();
        }
        store.markOpen(connection);
    }

    @Override
    public void onLogout(SessionID sessionId) {
        connection = null;
        store.setLogonReceived(false);
    }

    private void handleLogon(Message logon) throws FieldNotFound, RejectLogon {
        announcesReset = logon.isSetField(ResetSeqNumFlag.FIELD) && logon.getBoolean(ResetSeqNumFlag.FIELD);
        if (store.getPhase() != SessionState.Phase.UNUSED
                && !announcesReset
                && logon.isSetField(NextExpectedMsgSeqNum.FIELD)) {
            checkRequestedNumber(logon.getInt(NextExpectedMsgSeqNum.FIELD));
        }
        connection = filter.acceptLogon(logon.toRawString());
        if (connection == null) {
            throw createDisconnect("the connection closed before its Logon was processed");
        }
        store.setLogonReceived(true);
    }

    private void handleLogout(Message logout) throws FieldNotFound {
        boolean hasNoGap = logout.getHeader().getInt(MsgSeqNum.FIELD) == store.getNextTargetMsgSeqNum();
        if (connection != null && hasNoGap && !isStopping) {
            store.markComplete();
            if (settings.trustsLogout && store.getPhase() == SessionState.Phase.COMPLETE) {
                recordIdleTime(logout);
            }
        }
    }

    /** A Logon, a report or the answer to a TestRequest may precede older reports that the venue has queued. */
    private void handleHeartbeat(Message heartbeat) throws FieldNotFound {
        if (!heartbeat.isSetField(TestReqID.FIELD)
                && !heartbeat.getHeader().isSetField(OrigSendingTime.FIELD)
                && heartbeat.getHeader().getInt(MsgSeqNum.FIELD) == store.getNextTargetMsgSeqNum()) {
            recordIdleTime(heartbeat);
        }
    }

    private void recordIdleTime(Message message) throws FieldNotFound {
        if (settings.finishTime.isPresent()) {
            Instant sendingTime =
                    message.getHeader().getUtcTimeStamp(SendingTime.FIELD).toInstant(ZoneOffset.UTC);
            idleTime = Collections.min(List.of(sendingTime, Instant.now()));
        }
    }

    /** FIX lets a gap fill replace application messages too, so only numbers that did arrive are safe to skip. */
    private void handleSequenceReset(Message reset) throws FieldNotFound, RejectLogon {
        ReportFilter.Connection current = connection;
        if (current == null) {
            throw createDisconnect("SequenceReset precedes Logon");
        }
        int first = store.getNextTargetMsgSeqNum();
        int last = reset.getInt(NewSeqNo.FIELD) - 1;
        boolean isGapFill = reset.isSetField(GapFillFlag.FIELD) && reset.getBoolean(GapFillFlag.FIELD);
        if (current.numbers.findFirstMissing(first) <= last && !(isGapFill && settings.trustsGapFills)) {
            store.recordGap(first, last, "the venue skipped them with a " + (isGapFill ? "gap fill" : "SequenceReset"));
        }
    }

    private void handleResendRequest(Message request) throws FieldNotFound, RejectLogon {
        if (isResumed) {
            checkRequestedNumber(request.getInt(BeginSeqNo.FIELD));
        }
    }

    /** A venue that requests a Logon which it has answered has started a new sequence without saying so. */
    private void checkRequestedNumber(int sequenceNumber) throws RejectLogon {
        if (sequenceNumber == 1) {
            String cause = "the venue reset its sequence numbers without ResetSeqNumFlag";
            store.rewindInbound(cause);
            throw createDisconnect(cause);
        }
    }

    private static RejectLogon createDisconnect(String cause) {
        return new RejectLogon(cause, false, NO_SESSION_STATUS);
    }
}
