package io.ruthven.client.transport;

import io.ruthven.protocol.handshake.HandshakeMessage.Refusal;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;

/** Receives the outcome of a handshake, and then the connection's events. */
public interface DialHandler extends ConnectionHandler {
    /** Reports that both ends are authenticated. Frames may be sent from now on. */
    void onAuthenticated(Connection connection, Welcome welcome);

    /** Reports that either end refused the other. The connection is closed. */
    default void onRefused(Refusal refusal) {
        onClosed(refusal.message());
    }
}
