package io.ruthven.simulator.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class SimulatedConnectionTest {
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 1);
    private static final List<Integer> FRAME_IDS =
            IntStream.range(0, 100).boxed().toList();

    private final Scheduler scheduler = new Scheduler(1);
    private final Network network = new Network(scheduler, frame -> {});
    private final SimulatedProcess server = new SimulatedProcess(network, "server", Assertions::fail);
    private final Recorder serverEvents = new Recorder();
    private final Recorder clientEvents = new Recorder();
    private final Connection connection;

    SimulatedConnectionTest() {
        server.startEventLoop("loop", 0).listen(ADDRESS, accepted -> serverEvents);
        connection = new SimulatedProcess(network, "client", Assertions::fail)
                .startEventLoop("loop", 0)
                .connect(ADDRESS, clientEvents);
        runEvents();
    }

    @Test
    void partitionDelaysFramesWithoutLosingOrReorderingThem() {
        network.setPartition((sender, recipient) -> sender.equals("client"));
        sendFrames();
        assertThat(serverEvents.frameIds).isEmpty();

        network.healPartition();
        runEvents();
        assertThat(serverEvents.frameIds).isEqualTo(FRAME_IDS);
    }

    @Test
    void pausedReaderFillsTheSocketBuffer() {
        server.setPaused(true);
        sendFrames();
        assertThat(connection.getUnsentBytes()).isPositive();

        server.setPaused(false);
        runEvents();
        assertThat(connection.getUnsentBytes()).isZero();
        assertThat(serverEvents.frameIds).isEqualTo(FRAME_IDS);
    }

    @Test
    void killedProcessClosesItsConnections() {
        server.close();
        runEvents();

        assertThat(clientEvents.closeReasons).containsExactly("connection closed by peer");
    }

    @Test
    void powerLossLeavesTheConnectionHalfOpenUntilTheMachineReturns() {
        server.losePower();
        sendFrames();
        assertThat(clientEvents.closeReasons).isEmpty();

        new SimulatedProcess(network, "server", Assertions::fail).close();
        runEvents();
        assertThat(clientEvents.closeReasons).containsExactly("connection reset");
    }

    private void sendFrames() {
        byte[] frame = new byte[8192];
        for (int id : FRAME_IDS) {
            frame[0] = (byte) id;
            connection.send(frame, 0, frame.length);
        }
        runEvents();
    }

    private void runEvents() {
        scheduler.runUntil(() -> false, 10_000_000_000L);
    }

    private static final class Recorder implements ConnectionHandler {
        final List<Integer> frameIds = new ArrayList<>();
        final List<String> closeReasons = new ArrayList<>();

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            frameIds.add((int) buffer[offset]);
        }

        @Override
        public void onClosed(String reason) {
            closeReasons.add(reason);
        }
    }
}
