package io.ruthven.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.transport.Dialer;
import io.ruthven.client.transport.LivenessProbe;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.runtime.EventLoop;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.platform.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Durations are in virtual time. */
class IdleConnectionTest {
    private final SimulatedCluster cluster = new SimulatedCluster(new Scheduler(1), 1, RaftSettings.DEFAULT, 100);

    @BeforeEach
    void bootstrapCluster() {
        cluster.bootstrap();
    }

    @Test
    void replicaClosesOnlyTheConnectionWithoutProbes() {
        RequestConnection abandoned = connect(false);
        RequestConnection probed = connect(true);

        cluster.runFor(Duration.ofSeconds(55));
        assertThat(abandoned.isClosed()).isFalse();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(abandoned.isClosed()).isTrue();
        assertThat(probed.isClosed()).isFalse();
    }

    @Test
    void probesDetectAConnectionThatIsDroppedSilently() {
        RequestConnection probed = connect(true);
        cluster.runFor(Duration.ofSeconds(5));

        cluster.getNetwork().setInterceptor((frame, socket) -> {});
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(probed.isClosed()).isTrue();
    }

    private RequestConnection connect(boolean hasProbes) {
        SimulatedProcess process = cluster.startClient(ClientSettings.DEFAULT).getProcess();
        EventLoop loop = process.startEventLoop("idle", 0);
        Dialer dialer = new Dialer(process, cluster.createConfig(SimulatedCluster.CLIENT_PRINCIPAL));
        return cluster.awaitResult(CompletableFuture.supplyAsync(
                () -> {
                    RequestConnection connection = new RequestConnection(dialer, loop, 1, Purpose.BULK, null);
                    if (hasProbes) {
                        LivenessProbe.watchConnection(loop, connection);
                    }
                    return connection;
                },
                loop));
    }
}
