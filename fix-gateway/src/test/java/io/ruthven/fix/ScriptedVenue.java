package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One run of an initiating gateway, and its venue, whose every message the test writes. */
final class ScriptedVenue implements AutoCloseable {
    private static final String SENDING_TIME = "20260303-14:30:00";

    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final RunningGateway gateway;
    private Socket socket;
    private Scanner input;

    ScriptedVenue(Path directory, Cluster cluster, String... settingLines) throws IOException {
        gateway = RunningGateway.start(
                GatewayFixture.loadInitiatorSettings(directory, listener.getLocalPort(), settingLines), cluster);
    }

    void acceptConnection() throws IOException {
        socket = listener.accept();
        input = new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1);
        assertThat(readField(35)).isEqualTo("A");
    }

    ScriptedVenue acceptLogon(int sequenceNumber) throws IOException {
        acceptConnection();
        sendMessage("A", sequenceNumber, "98=0|108=30|");
        return this;
    }

    void sendMessage(String type, int sequenceNumber, String fields) throws IOException {
        sendFrames("35=%s|34=%d|49=VENUE|56=FIRM|52=%s|%s".formatted(type, sequenceNumber, SENDING_TIME, fields));
    }

    void sendFill(int sequenceNumber, String executionId) throws IOException {
        sendMessage("8", sequenceNumber, "17=" + executionId + "|150=F|" + GatewayFixture.PURCHASE);
    }

    /** Sends the messages in one write. */
    void sendFrames(String... messages) throws IOException {
        String text = Stream.of(messages).map(GatewayFixture::frameMessage).collect(Collectors.joining());
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Sends a test request, whose answer shows that the session has processed all earlier messages. */
    void awaitDelivery(int sequenceNumber) throws IOException {
        sendMessage("1", sequenceNumber, "112=probe|");
        assertThat(readField(112)).isEqualTo("probe");
    }

    void awaitDisconnect() throws IOException {
        input.forEachRemaining(token -> {});
        socket.close();
    }

    String readField(int tag) {
        assertThat(input.findWithinHorizon("\\x01" + tag + "=([^\\x01]*)(?=\\x01)", 0))
                .isNotNull();
        return input.match().group(1);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        socket.close();
        gateway.close();
    }
}
