package io.ruthven.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.JavaCommandLine;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.server.security.ClusterInitializer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ServerExitTest {
    @Test
    void replicaExitsAfterAFatalErrorAlthoughStandardErrorIsBlocked(@TempDir Path directory) throws Exception {
        InetSocketAddress address;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = (InetSocketAddress) socket.getLocalSocketAddress();
        }
        Path configFile = ClusterInitializer.createCluster(
                directory.resolve("cluster"), List.of(new ReplicaAddress(1, address, null)), false, Map.of());
        Path dataDirectory = directory.resolve("data");
        // Nothing reads the pipe, and cat ends when it is closed.
        List<String> command = new ArrayList<>(List.of("sh", "-c", "cat /dev/zero >&2 & exec \"$@\"", "sh"));
        command.addAll(JavaCommandLine.createCommand(
                "server", List.of("-Xms1g", "-Xmx1g", "-cp", System.getProperty("java.class.path"))));
        command.addAll(List.of("server", "--config=" + configFile, "--id=1", "--data-directory=" + dataDirectory));
        Process process = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            while (!isListening(address)) {
                assertThat(process.waitFor(50, TimeUnit.MILLISECONDS))
                        .as("exited at the start")
                        .isFalse();
            }

            Files.delete(dataDirectory.resolve("log/hard-state"));

            assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isOne();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static boolean isListening(InetSocketAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(address);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
