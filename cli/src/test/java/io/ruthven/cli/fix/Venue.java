package io.ruthven.cli.fix;

import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.DefaultWriteRequest;
import org.apache.mina.core.write.WriteRequest;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.IncorrectTagValue;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;
import quickfix.field.BeginSeqNo;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.PossResend;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.TestReqID;
import quickfix.mina.SessionConnector;

/** A QuickFIX/J counterparty on a loopback socket. It stores what it sends and resends it on request. */
final class Venue implements AutoCloseable {
    private static final int QUEUE_CAPACITY = 10_000;

    /** A report with this ExecID has a BodyLength that is one byte short, also when it is resent. */
    static final String GARBLED_ID = "garbled";

    final AtomicBoolean rejectsResends = new AtomicBoolean();
    final AtomicBoolean refusesLogons = new AtomicBoolean();
    final AtomicBoolean hasRefusedLogon = new AtomicBoolean();

    /** Whether the next Logon has NextExpectedMsgSeqNum (789). */
    final AtomicBoolean statesExpectedNumber = new AtomicBoolean();

    private final SessionConnector connector;
    private final Session session;
    private final VenueSchedule schedule = new VenueSchedule();
    private final AtomicBoolean announcesReset = new AtomicBoolean();
    private final Set<String> answeredProbes = ConcurrentHashMap.newKeySet();

    Venue(String beginString, String connectionType, int port) throws ConfigError {
        String text = formatSettings(beginString, connectionType, port, "VENUE", "FIRM");
        SessionSettings settings = new SessionSettings(text.lines().toList());
        ScreenLogFactory logs = new ScreenLogFactory(false, false, false);
        ApplicationAdapter application = new ApplicationAdapter() {
            @Override
            public void toAdmin(Message message, SessionID sessionId) {
                if (message.isSetField(HeartBtInt.FIELD) && announcesReset.get()) {
                    message.setBoolean(ResetSeqNumFlag.FIELD, true);
                }
                if (message.isSetField(HeartBtInt.FIELD) && statesExpectedNumber.get()) {
                    message.setInt(
                            NextExpectedMsgSeqNum.FIELD,
                            Session.lookupSession(sessionId).getExpectedTargetNum());
                }
            }

            @Override
            public void fromAdmin(Message message, SessionID sessionId) throws IncorrectTagValue, RejectLogon {
                if (message.isSetField(BeginSeqNo.FIELD) && rejectsResends.get()) {
                    throw new IncorrectTagValue(BeginSeqNo.FIELD);
                }
                if (message.isSetField(HeartBtInt.FIELD) && refusesLogons.get()) {
                    hasRefusedLogon.set(true);
                    throw new RejectLogon("the venue is closed");
                }
                message.getOptionalString(TestReqID.FIELD).ifPresent(answeredProbes::add);
            }

            @Override
            public void onLogon(SessionID sessionId) {
                announcesReset.set(false);
                statesExpectedNumber.set(false);
            }
        };
        SessionFactory sessions = new DefaultSessionFactory(
                application,
                new MemoryStoreFactory(),
                logs,
                new DefaultMessageFactory(),
                (sessionId, unused) -> schedule);
        connector = connectionType.equals("acceptor")
                ? new SocketAcceptor(sessions, settings, QUEUE_CAPACITY)
                : new SocketInitiator(sessions, settings, QUEUE_CAPACITY);
        connector.setIoFilterChainBuilder(chain -> chain.addLast("garble", new GarblingFilter()));
        connector.start();
        session = Session.lookupSession(connector.getSessions().get(0));
    }

    static String formatSettings(String beginString, String connectionType, int port, String sender, String target) {
        return """
                [SESSION]
                BeginString=%s
                ConnectionType=%s
                SocketAcceptAddress=127.0.0.1
                SocketAcceptPort=%d
                SocketConnectHost=127.0.0.1
                SocketConnectPort=%d
                SenderCompID=%s
                TargetCompID=%s
                NonStopSession=Y
                HeartBtInt=30
                ReconnectInterval=1
                UseDataDictionary=N
                """.formatted(beginString, connectionType, port, port, sender, target);
    }

    boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    /** Returns once the gateway has answered a test request, which it does only without an open gap. */
    void awaitDelivery() throws InterruptedException {
        String probe = UUID.randomUUID().toString();
        while (!answeredProbes.contains(probe)) {
            if (isLoggedOn()) {
                session.generateTestRequest(probe);
            }
            Thread.sleep(100);
        }
    }

    int getNextSequenceNumber() {
        return session.getExpectedSenderNum();
    }

    void dropConnection() throws IOException {
        session.disconnect("test", false);
    }

    boolean isConnected() {
        return session.hasResponder();
    }

    /** Logs out and stays disconnected, or logs on again. */
    void setEnabled(boolean isEnabled) {
        if (isEnabled) {
            session.logon();
        } else {
            session.logout();
        }
    }

    /** Uses sequence numbers for reports that are neither sent nor stored, so that a gap fill replaces them. */
    void discardReports(int count) throws IOException {
        session.setNextSenderMsgSeqNum(getNextSequenceNumber() + count);
    }

    /** Forgets every stored report and starts at 1, with or without ResetSeqNumFlag in the next Logon. */
    void resetSequence(boolean isAnnounced) throws IOException {
        announcesReset.set(isAnnounced);
        session.getStore().reset();
    }

    /** Makes QuickFIX/J log out and reset the sequence at the start of {@code sessionBreak}. */
    void scheduleBreak(VenueSchedule.Break sessionBreak) {
        schedule.latestBreak = sessionBreak;
    }

    /** Waits out a break that is less than a second away. FIX cannot reveal a report that is created after the Logout. */
    void awaitOpenSession() throws IOException, InterruptedException {
        if (schedule.latestBreak.compareTime(Instant.now().plusSeconds(1)) >= 0) {
            awaitSessionAfterBreak();
        }
    }

    void awaitSessionAfterBreak() throws IOException, InterruptedException {
        while (schedule.latestBreak.compareTime(
                        session.getStore().getCreationTime().toInstant())
                <= 0) {
            Thread.sleep(20);
        }
    }

    /** Sends an execution report, or only stores it while the gateway is disconnected. */
    void sendReport(Map<Integer, String> fields, boolean possibleResend) {
        Message report = new Message();
        report.getHeader().setString(MsgType.FIELD, "8");
        report.getHeader().setBoolean(PossResend.FIELD, possibleResend);
        fields.forEach(report::setString);
        session.send(report);
    }

    @Override
    public void close() {
        connector.stop(true);
    }

    private static final class GarblingFilter extends IoFilterAdapter {
        private static final Pattern BODY_LENGTH = Pattern.compile("(?<=\\x019=)\\d+");

        @Override
        public void filterWrite(NextFilter next, IoSession connection, WriteRequest request) {
            if (request.getMessage() instanceof String message && message.contains("\00117=" + GARBLED_ID + "\001")) {
                String garbled = BODY_LENGTH
                        .matcher(message)
                        .replaceFirst(length -> Integer.toString(Integer.parseInt(length.group()) - 1));
                next.filterWrite(connection, new DefaultWriteRequest(garbled, request.getFuture()));
            } else {
                next.filterWrite(connection, request);
            }
        }
    }
}
