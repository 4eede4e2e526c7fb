package io.ruthven.fix;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.BeginSeqNo;
import quickfix.field.BeginString;
import quickfix.field.EndSeqNo;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.PossDupFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;

/**
 * Bounds the wait for missing messages. QuickFIX/J requests them once per connection, and then queues every later
 * message without a limit. While the inbound number does not advance, this class repeats the request, records a gap, and
 * finally skips the requested numbers. Not thread-safe.
 */
final class ResendMonitor {
    private static final int TIMEOUTS_BEFORE_GAP = 2;
    private static final int TIMEOUTS_BEFORE_SKIP = 6;
    private static final int MAX_REQUEST_COUNT = 3;

    private final GatewaySettings settings;
    private final SequenceStore store;

    /** The inbound number that has not advanced for {@link #timeoutCount} timeouts, on any connection, or 0. */
    private int awaitedNumber;

    private int timeoutCount;
    private long timeoutStartNs;

    // The repeated request for awaitedNumber on one connection.
    private ReportFilter.@Nullable Connection requestConnection;
    private int requestTimeoutCount;
    private int lastRequestedNumber;
    private int highestNumberAtRequest;

    ResendMonitor(GatewaySettings settings, SequenceStore store) {
        this.settings = settings;
        this.store = store;
    }

    /** The caller must not hold the lock of the store, which the session's thread takes while it sends. */
    void checkProgress() {
        int number = store.findAwaitedNumber();
        long nowNs = System.nanoTime();
        if (number == 0 || number != awaitedNumber) {
            awaitedNumber = number;
            timeoutCount = 0;
            timeoutStartNs = nowNs;
            requestConnection = null;
        } else if (nowNs - timeoutStartNs >= TimeUnit.SECONDS.toNanos(settings.resendTimeoutSeconds)) {
            timeoutStartNs = nowNs;
            if (++timeoutCount >= TIMEOUTS_BEFORE_GAP) {
                store.releaseEarlyReports(
                        "they had not arrived after " + (long) timeoutCount * settings.resendTimeoutSeconds + " s");
            }
            ReportFilter.Connection connection = store.getConnection();
            if (connection != null && connection.isOpen() && connection.numbers.findHighest() > number) {
                requestOrSkip(connection);
            }
        }
    }

    /** Skips only if the venue has sent new messages since the last request. A silent connection times out instead. */
    private void requestOrSkip(ReportFilter.Connection connection) {
        if (!connection.equals(requestConnection)) {
            requestConnection = connection;
            requestTimeoutCount = 0;
            long missingCount = Math.max(1, connection.numbers.findLastMissing() - awaitedNumber + 1);
            lastRequestedNumber = awaitedNumber + (int) Math.min(missingCount, settings.resendChunkSize) - 1;
        }
        if (++requestTimeoutCount <= MAX_REQUEST_COUNT) {
            highestNumberAtRequest = connection.numbers.findHighest();
            sendRequest();
        } else if (requestTimeoutCount >= TIMEOUTS_BEFORE_SKIP
                && connection.numbers.findHighest() > highestNumberAtRequest
                && store.tryAbandonRange(connection, awaitedNumber, lastRequestedNumber)) {
            connection.injectMessage(formatGapFill());
        }
    }

    private void sendRequest() {
        Message request = new Message();
        request.getHeader().setString(MsgType.FIELD, MsgType.RESEND_REQUEST);
        request.setInt(BeginSeqNo.FIELD, awaitedNumber);
        request.setInt(EndSeqNo.FIELD, lastRequestedNumber);
        Session session = Session.lookupSession(settings.sessionId);
        if (session != null && session.isLoggedOn()) {
            session.send(request);
        }
    }

    /** The session ignores this message if its number has arrived meanwhile. */
    private String formatGapFill() {
        SessionID id = settings.sessionId;
        Message gapFill = new Message();
        Message.Header header = gapFill.getHeader();
        header.setString(BeginString.FIELD, id.getBeginString());
        header.setString(MsgType.FIELD, MsgType.SEQUENCE_RESET);
        header.setString(SenderCompID.FIELD, id.getTargetCompID());
        header.setString(TargetCompID.FIELD, id.getSenderCompID());
        header.setInt(MsgSeqNum.FIELD, awaitedNumber);
        header.setBoolean(PossDupFlag.FIELD, true);
        header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
        gapFill.setBoolean(GapFillFlag.FIELD, true);
        gapFill.setInt(NewSeqNo.FIELD, lastRequestedNumber + 1);
        return gapFill.toString();
    }
}
