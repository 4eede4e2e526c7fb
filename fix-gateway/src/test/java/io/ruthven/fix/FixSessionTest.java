package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plays the venue byte by byte against an initiating gateway, and decides when the cluster answers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FixSessionTest {
    private static final String SENDING_TIME = "20260303-14:30:00";

    private final GatewayFixture cluster = new GatewayFixture();

    @TempDir
    Path directory;

    @Test
    void restartRequestsEveryReportWithoutAResult() throws Exception {
        try (Connection venue = new Connection(1)) {
            venue.sendMessage("8", 2, "17=E1|150=F|" + PURCHASE);
            cluster.takeSubmission().result().complete(Result.ofUnknown(Reason.NO_QUORUM));
            cluster.takeSubmission().result().complete(Result.ofApplied(1));
            venue.awaitDelivery(3);
        }
        Connection failing = new Connection(4);
        failing.sendMessage("8", 5, "17=E2|150=F|" + PURCHASE);
        GatewayFixture.Submission unanswered = cluster.takeSubmission();
        cluster.answerNextSubmission(Result.ofApplied(2));
        failing.sendMessage("8", 6, "17=E3|150=F|" + PURCHASE);
        failing.awaitDelivery(7);
        unanswered.result().complete(Result.ofUnknown(Reason.CLIENT_CLOSED));
        assertThatThrownBy(failing::close).hasMessageContaining("has not acknowledged");

        try (Connection venue = new Connection(8)) {
            // The logon with number 4 may or may not have been committed.
            assertThat(venue.readField(7)).isIn("4", "5");
        }
    }

    @Test
    void unbookedReportsAreKeptAndReplayed() throws Exception {
        try (Connection venue = new Connection(1)) {
            venue.sendMessage("8", 2, "17=E1|150=F|453=2|448=A|448=B|" + PURCHASE.replace("IBM", "NEW"));
            venue.sendMessage("8", 3, "43=Y|17=E2|150=F|" + PURCHASE);
            venue.sendMessage("8", 4, "17=E3|150=F|" + PURCHASE);
            cluster.takeSubmission().result().complete(Result.ofUnknown(Reason.DATE_CLOSED));
            venue.awaitDelivery(5);
        }
        Files.writeString(directory.resolve("symbols.csv"), "symbol,instrument_id\nNEW,11\n");
        UnbookedStore store = new UnbookedStore(GatewayFixture.loadSettings(directory, "RuthvenSymbolMap=symbols.csv"));
        assertThat(readReasons(store))
                .hasSize(3)
                .contains("tag 55 value \"NEW\" names no instrument", "unknown: the trade date is closed")
                .anyMatch(reason -> reason.contains("session layer"));

        FutureTask<ReportCounts> replay = new FutureTask<>(() -> store.replayReports(cluster));
        new Thread(replay).start();
        for (Result result :
                List.of(Result.ofApplied(1), Result.ofDuplicate(1), Result.ofRejected(Reason.ZERO_QUANTITY))) {
            cluster.takeSubmission().result().complete(result);
        }
        assertThat(replay.get()).isEqualTo(new ReportCounts(1, 1, 0, 1));
        assertThat(readReasons(store)).containsExactly("rejected: the quantity is zero");
    }

    private static List<String> readReasons(UnbookedStore store) throws IOException {
        List<String> reasons = new ArrayList<>();
        store.readReports((message, reason) -> reasons.add(reason));
        return reasons;
    }

    /** One run of the gateway, logged on. */
    private final class Connection implements AutoCloseable {
        private final FixGateway gateway;
        private final FutureTask<Void> run;
        private final Socket socket;
        private final Scanner input;

        Connection(int logonSequenceNumber) throws IOException {
            try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                gateway = new FixGateway(
                        GatewayFixture.loadSettings(
                                directory,
                                "ConnectionType=initiator",
                                "HeartBtInt=30",
                                "SocketConnectHost=127.0.0.1",
                                "SocketConnectPort=" + listener.getLocalPort()),
                        cluster);
                run = new FutureTask<>(() -> {
                    gateway.run();
                    return null;
                });
                new Thread(run).start();
                socket = listener.accept();
            }
            input = new Scanner(socket.getInputStream(), StandardCharsets.ISO_8859_1);
            assertThat(readField(35)).isEqualTo("A");
            sendMessage("A", logonSequenceNumber, "98=0|108=30|");
        }

        void sendMessage(String type, int sequenceNumber, String fields) throws IOException {
            String header = "35=%s|34=%d|49=VENUE|56=FIRM|52=%s|".formatted(type, sequenceNumber, SENDING_TIME);
            socket.getOutputStream()
                    .write(GatewayFixture.frameMessage(header + fields).getBytes(StandardCharsets.ISO_8859_1));
        }

        /** Sends a test request, whose answer shows that the session has processed all earlier messages. */
        void awaitDelivery(int sequenceNumber) throws IOException {
            sendMessage("1", sequenceNumber, "112=probe|");
            assertThat(readField(112)).isEqualTo("probe");
        }

        String readField(int tag) {
            assertThat(input.findWithinHorizon("\\x01" + tag + "=([^\\x01]*)\\x01", 0))
                    .isNotNull();
            return input.match().group(1);
        }

        @Override
        public void close() throws Exception {
            socket.close();
            gateway.requestStop();
            run.get();
        }
    }
}
