package io.ruthven.faults.inject;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Faults of the data directories of shard servers, and of their placement. */
final class ShardDiskFaults {
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);

    private ShardDiskFaults() {}

    /** Leaves {@code server} stopped, with one inverted byte in each of its slice files. */
    static void damageFiles(LocalReplica server) throws IOException {
        server.kill();
        Path directory = server.getDataDirectory().resolve(SealedFileNames.SLICES);
        if (!Files.isDirectory(directory)) {
            return;
        }
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.toList()) {
                byte[] bytes = Files.readAllBytes(path);
                bytes[bytes.length / 3] ^= -1;
                Files.write(path, bytes);
            }
        }
    }

    /** Runs a second process on a copy of the disk and on another port, until {@code server} has exited. Both are then stopped. */
    static void runClone(LocalCluster cluster, LocalReplica server) throws IOException {
        Path directory = cluster.getConfigFile().resolveSibling("clone");
        try (PortReservation ports = new PortReservation()) {
            Files.createDirectories(directory);
            String addressName = "shard." + server.getId() + ".address";
            Files.writeString(
                    directory.resolve(cluster.getConfigFile().getFileName()),
                    Files.readString(cluster.getConfigFile())
                            .replaceAll(
                                    "(?m)^" + addressName + "=.*$",
                                    addressName + "=" + ReplicaAddress.formatAddress(ports.reserveAddress()))
                            .replaceAll("(?m)^credentials_directory=", "credentials_directory=../"));
            LocalReplica clone = LocalCluster.open(directory).getReplica(server.getId());
            server.pause();
            copyDirectory(server.getDataDirectory(), clone.getDataDirectory());
            server.resume();
            try {
                clone.start();
                if (!Polling.waitUntil(EXIT_TIMEOUT, () -> !server.isRunning())) {
                    throw new IllegalStateException(server + " still runs beside its clone; see " + clone.getLogFile());
                }
            } finally {
                clone.kill();
            }
        }
        TemporaryDirectory.deleteRecursively(directory);
    }

    static void setDrained(LocalCluster cluster, LocalReplica server, boolean isDrained) {
        try (RuthvenClient client =
                RuthvenClient.connect(ClusterConfig.load(cluster.getConfigFile()), ClientSettings.DEFAULT)) {
            Result result =
                    client.submit(new DrainShard(server.getId(), isDrained)).join();
            if (!result.isSuccess()) {
                throw new IllegalStateException("the drain of " + server + " ended as " + result);
            }
        }
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
