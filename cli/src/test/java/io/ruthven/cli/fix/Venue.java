package io.ruthven.cli.fix;

import java.util.Map;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.Connector;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;
import quickfix.field.MsgType;
import quickfix.field.PossResend;

/** A QuickFIX/J counterparty on a loopback socket. It stores what it sends and resends it on request. */
final class Venue implements AutoCloseable {
    private final Connector connector;
    private final Session session;

    Venue(String beginString, String connectionType, int port) throws ConfigError {
        String text = formatSettings(beginString, connectionType, port, "VENUE", "FIRM");
        SessionSettings settings = new SessionSettings(text.lines().toList());
        ScreenLogFactory logs = new ScreenLogFactory(false, false, false);
        connector = connectionType.equals("acceptor")
                ? new SocketAcceptor(
                        new ApplicationAdapter(), new MemoryStoreFactory(), settings, logs, new DefaultMessageFactory())
                : new SocketInitiator(
                        new ApplicationAdapter(),
                        new MemoryStoreFactory(),
                        settings,
                        logs,
                        new DefaultMessageFactory());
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
}
