package io.ruthven.cli;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.server.security.ClusterInitializer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Loads the classes that most commands need, by running a few against a socket of its own that never answers. {@code
 * bin/ruthven} runs it once, with an empty directory as its argument, to write a class-data sharing archive.
 */
public final class ClassArchiveTraining {
    private static final String FILLS = """
            trade_date,source,fill_id,account_id,instrument_id,quantity,price
            2024-01-31,1,a,1,1,1,1.5
            """;

    private ClassArchiveTraining() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        PrintWriter discarded = new PrintWriter(Writer.nullWriter());
        Main.runCommand(discarded, discarded, "--help");
        try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            ReplicaAddress address = new ReplicaAddress(1, (InetSocketAddress) socket.getLocalSocketAddress(), null);
            String configOption =
                    "--config=" + ClusterInitializer.createCluster(directory, List.of(address), false, Map.of());
            String fillsFile =
                    Files.writeString(directory.resolve("fills.csv"), FILLS).toString();
            Main.runCommand(discarded, discarded, "status", configOption, "--timeout=50ms");
            Main.runCommand(discarded, discarded, "positions", "--account=1", configOption, "--timeout=50ms");
            Main.runCommand(discarded, discarded, "load", "fills", fillsFile, configOption, "--timeout=50ms", "--json");
        }
    }
}
