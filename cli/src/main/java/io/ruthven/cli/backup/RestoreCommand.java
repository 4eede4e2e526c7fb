package io.ruthven.cli.backup;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Location;
import io.ruthven.cli.framework.S3Options;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.storage.WorkingDirectory;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.ClusterIds;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.Backup;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven restore}. */
@Command(
        name = "restore",
        description = {
            "Create the data directories of a new cluster from a backup, and print each source's last fill.",
            "Pass --directory for a local cluster, or --config, --id and --data-directory on each machine."
        })
public final class RestoreCommand extends BaseCommand {
    /** An empty directory that exists while a restore is incomplete, and lets the next one replace its files. */
    static final String MARKER_NAME = "restore.pending";

    @Parameters(paramLabel = "BACKUP", description = "The output directory or S3 URL of 'ruthven backup'.")
    private Location backupLocation;

    @Option(names = "--directory", paramLabel = "DIR", description = "Create a cluster for 'ruthven local start'.")
    private @Nullable Path localDirectory;

    @Option(names = "--replicas", paramLabel = "N", description = "With --directory: 1, 3 or 5 replicas (default: 3).")
    private int replicaCount = LocalClusterSettings.DEFAULT.replicaCount();

    @Option(names = "--config", paramLabel = "FILE", description = "The cluster.properties file of the new cluster.")
    private @Nullable Path configFile;

    @Option(names = "--id", paramLabel = "K", description = "The replica to restore.")
    private @Nullable Integer replicaId;

    @Option(names = "--data-directory", paramLabel = "DIR", description = "Its empty data directory.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            description = "On every machine but the first: the new cluster ID that the first printed.")
    private @Nullable UUID givenClusterId;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "The longest wait for S3 without progress (default: 30s).")
    private Duration timeout = Duration.ofSeconds(30);

    @Mixin
    private S3Options s3Options;

    /** The voters of the new cluster, the data directories of those on this machine, and its archive. */
    private record Targets(
            List<Integer> voterIds,
            Map<Integer, Path> directories,
            @Nullable DataDirectory archive) {}

    @Override
    protected ExitStatus runCommand() throws IOException {
        return WorkingDirectory.runJob(backupLocation, s3Options, timeout, this::printMessage, this::restoreBackup);
    }

    private ExitStatus restoreBackup(WorkingDirectory workingDirectory) throws IOException {
        LocalClusterSettings localSettings = LocalClusterSettings.DEFAULT.withReplicaCount(replicaCount);
        Targets targets = resolveTargets();
        Path root = Objects.requireNonNull(localDirectory != null ? localDirectory : dataDirectory);
        Path marker = root.resolve(MARKER_NAME);
        if (!Files.exists(marker)
                || (LocalCluster.existsIn(root)
                        && !LocalCluster.open(root).getReplicaIds().equals(List.copyOf(targets.directories.keySet())))
                || targets.directories.values().stream().anyMatch(RestoreCommand::hasLogEntries)) {
            requireEmpty(root);
        }
        workingDirectory.downloadFiles();
        Path backupDirectory = workingDirectory.getPath();
        BackupManifest manifest = BackupManifest.readFrom(backupDirectory);
        UUID clusterId = resolveClusterId(manifest);
        try (DataDirectory source = DiskDirectory.openReadOnly(backupDirectory)) {
            Backup backup = new Backup(source, manifest.summary().position(), this::printMessage);
            backup.verifyFiles();
            if (!BackupManifest.describeBackup(backup, manifest.formatVersion()).equals(manifest)) {
                throw new CommandFailedException("the files in " + backupDirectory
                        + " do not match the checksum, cluster or sources in " + BackupManifest.FILE_NAME);
            }
            DiskDirectory.createDirectories(marker.toAbsolutePath());
            targets.directories.forEach((id, directory) -> {
                try (DataDirectory target = DiskDirectory.open(directory)) {
                    backup.restoreReplica(target, id, targets.voterIds, clusterId, targets.archive);
                }
            });
        }
        if (localDirectory != null && !LocalCluster.existsIn(localDirectory)) {
            LocalCluster.create(localDirectory, localSettings);
        }
        printMessage("resend every source's bookings from the start of each trade date that is open in the backup,"
                + " and all later dates; a fill that was sent before last_fill_id can be absent too");
        printResult(new JsonObject()
                .put("cluster_id", clusterId)
                .put("previous_cluster_id", manifest.summary().clusterId())
                .put("position", manifest.summary().position())
                .put("sources", manifest.describeSources()));
        // Last, so that a run that has not printed the cluster ID can be repeated.
        Files.delete(marker);
        DiskDirectory.syncDirectory(root);
        return ExitStatus.SUCCESS;
    }

    /** A new ID ends in the start of the backup's checksum, so that two backups cannot be mixed in one cluster. */
    private UUID resolveClusterId(BackupManifest manifest) {
        String suffix = String.format(Locale.ROOT, "%.8s", manifest.checksum());
        if (givenClusterId == null) {
            String random = ClusterIds.inheritLineage(
                            UUID.randomUUID(), manifest.summary().clusterId())
                    .toString();
            return UUID.fromString(random.substring(0, random.length() - suffix.length()) + suffix);
        }
        if (!givenClusterId.toString().endsWith(suffix)) {
            throw new UsageException("--cluster-id " + givenClusterId + " was not printed by a restore of this backup");
        }
        return givenClusterId;
    }

    private Targets resolveTargets() throws IOException {
        if (localDirectory == null && configFile != null && replicaId != null && dataDirectory != null) {
            ClusterConfig config = ClusterConfig.loadForReplica(configFile, replicaId);
            return new Targets(
                    config.getReplicaIds(),
                    Map.of(ClientOptions.resolveReplicaId("--id", replicaId, config), dataDirectory),
                    ReplicaSettings.parseArchive(config.getServerSettings()));
        }
        if (localDirectory == null || configFile != null || replicaId != null || dataDirectory != null) {
            throw new UsageException("pass either --directory, or --config, --id and --data-directory");
        }

        Map<Integer, Path> directories = new TreeMap<>();
        for (int id = 1; id <= replicaCount; id++) {
            directories.put(id, localDirectory.resolve("replica-" + id));
        }
        return new Targets(List.copyOf(directories.keySet()), directories, null);
    }

    /** Returns whether a replica has run on the result of an interrupted restore. */
    private static boolean hasLogEntries(Path dataDirectory) {
        try (DataDirectory directory = DiskDirectory.openReadOnly(dataDirectory)) {
            LogReader log = new LogReader(directory);
            return log.getLastIndex() > log.getBaseIndex();
        }
    }

    private static void requireEmpty(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> entries = Files.list(directory)) {
                if (entries.anyMatch(entry -> !entry.endsWith("lost+found"))) {
                    throw new UsageException(directory + " is not empty; a restore never replaces data");
                }
            }
        }
    }
}
