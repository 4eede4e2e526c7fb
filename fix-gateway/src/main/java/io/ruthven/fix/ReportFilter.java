package io.ruthven.fix;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IdleStatus;
import org.apache.mina.core.session.IoSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.MessageUtils;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * Takes reports off the connection, between QuickFIX/J's decoder and its session layer, which discards messages on gap
 * fills, resets, disconnects and parse errors. The session layer receives only a report's header, and only after the
 * report is queued, so the inbound sequence number never passes a report that the gateway does not have.
 */
final class ReportFilter extends IoFilterAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ReportFilter.class);

    private final Map<IoSession, Connection> connections = new ConcurrentHashMap<>();
    private final Consumer<ReceivedReport> reportConsumer;
    private final int logonTimeoutSeconds;

    /** Receives whether a closed connection had a Logon. */
    private final Consumer<Boolean> disconnectListener;

    ReportFilter(
            Consumer<ReceivedReport> reportConsumer, Consumer<Boolean> disconnectListener, int logonTimeoutSeconds) {
        this.disconnectListener = disconnectListener;
        this.logonTimeoutSeconds = logonTimeoutSeconds;
        this.reportConsumer = reportConsumer;
    }

    @Override
    public void messageReceived(NextFilter next, IoSession session, Object decoded) {
        String message = (String) decoded;
        SessionHeader header = SessionHeader.parse(message);
        if (header.messageType().equals(MsgType.LOGON)) {
            connections
                    .computeIfAbsent(session, key -> new Connection(session, next))
                    .addLogon(message);
        }
        Connection connection = connections.get(session);
        if (connection != null) {
            // A SequenceReset replaces the message with its number, which has therefore not arrived.
            if (header.sequenceNumber() > 0 && !header.messageType().equals(MsgType.SEQUENCE_RESET)) {
                connection.numbers.addRange(header.sequenceNumber(), header.sequenceNumber());
            }
            boolean isReport = !MessageUtils.isAdminMessage(header.messageType());
            if (isReport) {
                connection.addReport(new ReceivedReport(header.sequenceNumber(), message));
            }
            if (header.messageType().equals(MsgType.REJECT)) {
                // The session layer does not queue a Reject behind a missing number, and would request it again.
                LOG.warn("the venue rejected a message: {}", MessageUtils.getStringField(message, Text.FIELD));
                next.messageReceived(session, header.text().replace("\00135=3\001", "\00135=0\001"));
            } else {
                next.messageReceived(session, isReport ? header.text() : message);
            }
        } else if (header.messageType().equals(MsgType.LOGOUT)) {
            // Its text says why the venue refused the gateway's Logon.
            next.messageReceived(session, message);
        } else {
            LOG.warn(
                    "disconnecting {}: message type {} precedes Logon",
                    session.getRemoteAddress(),
                    header.messageType());
            session.closeNow();
        }
    }

    /** The close future completes before {@link #sessionClosed}, which is not called after a failed TLS handshake. */
    @Override
    public void sessionCreated(NextFilter next, IoSession session) {
        session.getCloseFuture().addListener(future -> disconnectListener.accept(connections.containsKey(session)));
        next.sessionCreated(session);
    }

    @Override
    public void sessionOpened(NextFilter next, IoSession session) {
        session.getConfig().setReaderIdleTime(logonTimeoutSeconds);
        next.sessionOpened(session);
    }

    /** QuickFIX/J times a connection only from its Logon, so an abandoned one would keep its descriptor. */
    @Override
    public void sessionIdle(NextFilter next, IoSession session, IdleStatus status) {
        if (!connections.containsKey(session)) {
            LOG.warn("disconnecting {}: no Logon within {} s", session.getRemoteAddress(), logonTimeoutSeconds);
            session.closeNow();
        }
    }

    @Override
    public void sessionClosed(NextFilter next, IoSession session) {
        connections.remove(session);
        next.sessionClosed(session);
    }

    /** Admits the reports of the connection that received {@code logon}. Returns null if it has closed. */
    @Nullable
    Connection acceptLogon(String logon) {
        for (Connection connection : connections.values()) {
            if (connection.tryAcceptLogon(logon)) {
                return connection;
            }
        }
        return null;
    }

    /** A connection that has sent a Logon. */
    final class Connection {
        /** Bounded by the session's queue, because the session layer either accepts the Logon or disconnects. */
        private final List<ReceivedReport> reportsBeforeAcceptance = new ArrayList<>();

        /** A Logon that resets the sequence can arrive before the session layer has processed the previous one. */
        private final Queue<String> unprocessedLogons = new ConcurrentLinkedQueue<>();

        private boolean isAccepted;

        private final IoSession session;
        private final NextFilter sessionLayer;

        /** The sequence numbers that have arrived since the Logon, or that the gateway has abandoned. */
        final NumberRanges numbers = new NumberRanges();

        private Connection(IoSession session, NextFilter sessionLayer) {
            this.session = session;
            this.sessionLayer = sessionLayer;
        }

        boolean isOpen() {
            return !session.isClosing();
        }

        /** Passes {@code message} to the session layer as if the venue had sent it. */
        void injectMessage(String message) {
            sessionLayer.messageReceived(session, message);
        }

        private void addLogon(String message) {
            unprocessedLogons.add(message);
            numbers.clear();
        }

        private synchronized void addReport(ReceivedReport report) {
            if (isAccepted) {
                reportConsumer.accept(report);
            } else {
                reportsBeforeAcceptance.add(report);
            }
        }

        /** Compares references, because a refused connection can send the same text. */
        @SuppressWarnings("ReferenceEquality")
        private boolean tryAcceptLogon(String message) {
            if (!unprocessedLogons.removeIf(logon -> logon == message)) {
                return false;
            }
            synchronized (this) {
                reportsBeforeAcceptance.forEach(reportConsumer);
                reportsBeforeAcceptance.clear();
                isAccepted = true;
            }
            return true;
        }
    }
}
