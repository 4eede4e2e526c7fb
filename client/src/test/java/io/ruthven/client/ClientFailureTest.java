package io.ruthven.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Errors in the application or in the client's own threads must leave no caller waiting. */
@Timeout(60)
class ClientFailureTest {
    private static final byte[] COMMAND = new Checkpoint().toBytes();

    @Test
    void listenerThatThrowsAnErrorCostsNoOtherResult() {
        ScriptedCluster cluster = new ScriptedCluster();
        RuthvenClient client = cluster.connectClient(ClientSettings.DEFAULT);
        client.submit(COMMAND, 0, COMMAND.length, 0, (token, status, reason, position) -> {
            throw new NoClassDefFoundError("expected by the test");
        });
        var second = client.submit(new Checkpoint());

        cluster.takeCall().sendResults(2, Result.ofApplied(1), Result.ofApplied(2));

        assertThat(second).isCompletedWithValue(Result.ofApplied(2));
    }

    @Test
    void errorThatStopsTheEventLoopClosesTheClient() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                RuthvenClient client = RuthvenClient.connect(
                        ClusterConfig.of(
                                Map.of(1, (InetSocketAddress) silent.getLocalSocketAddress()), ScriptedCluster.TOKEN),
                        ClientSettings.DEFAULT)) {
            var result = client.submit(new Checkpoint());
            var read = client.readPositions(1);
            var cut = client.getCutClient().getCut(1);

            client.getLoop().execute(() -> {
                throw new OutOfMemoryError("expected by the test");
            });
            client.flush();

            assertThat(result).isCompletedWithValue(Result.ofUnknown(Reason.CLIENT_CLOSED));
            assertThatThrownBy(read::join).hasMessageContaining("the client is closed");
            assertThatThrownBy(cut::join).hasMessageContaining("the client is closed");
        }
    }
}
