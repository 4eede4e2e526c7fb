package io.ruthven.cli.local;

import io.ruthven.client.config.ClusterProperties;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the command line of a server's JVM, with the options that {@code bin/ruthven server} would use.
 *
 * @param isAttached whether the server exits when this process does
 */
record ServerCommandLine(List<String> jvmOptions, boolean isAttached) {
    static final ServerCommandLine DETACHED = new ServerCommandLine(List.of(), false);

    private static final Path SETSID = Path.of("/usr/bin/setsid");

    List<String> createCommand(ClusterProperties properties, int serverId) {
        int shardCount = properties.topology().shards().size();
        boolean isShard = properties.topology().hasShard(serverId);
        MachineShare share =
                MachineShare.ofThisMachine(properties.listAllReplicas().size() - shardCount, shardCount);
        List<String> options = new ArrayList<>();
        if (shardCount > 0) {
            // Unlike -Xmx, this yields to a heap size in RUTHVEN_JAVA_OPTIONS.
            options.add("-XX:ErgoHeapSizeLimit=" + share.getHeapMebibytes(isShard) + "m");
        }
        options.addAll(jvmOptions);
        List<String> command = JavaCommandLine.createCommand("server", options);
        command.add("server");
        if (isShard) {
            command.add("--core-count=" + share.getShardCoreCount());
        }
        if (isAttached) {
            command.add("--parent-pid=" + ProcessHandle.current().pid());
        } else if (Files.isExecutable(SETSID)) {
            // Its own session keeps the terminal's signals from it.
            command.add(0, SETSID.toString());
        }
        return command;
    }
}
