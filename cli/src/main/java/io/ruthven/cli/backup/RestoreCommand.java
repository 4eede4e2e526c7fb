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
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.server.store.Backup;
import io.ruthven.shard.file.SliceBackup;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.log.LogReader;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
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

    @Option(
            names = "--shards",
            paramLabel = "K",
            description =
                    "With --directory and a sharded backup: the number of shard servers (default: as in the backup).")
    private @Nullable Integer shardCount;

    @Option(names = "--config", paramLabel = "FILE", description = "The cluster.properties file of the new cluster.")
    private @Nullable Path configFile;

    @Option(names = "--id", paramLabel = "K", description = "The voter or shard server to restore.")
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

    @Override
    protected ExitStatus runCommand() throws IOException {
        return WorkingDirectory.runJob(backupLocation, s3Options, timeout, this::printMessage, this::restoreBackup);
    }

    private ExitStatus restoreBackup(WorkingDirectory workingDirectory) throws IOException {
        LocalClusterSettings localSettings = LocalClusterSettings.DEFAULT.withReplicaCount(replicaCount);
        ClusterConfig config = loadConfig();
        Path root = Objects.requireNonNull(localDirectory != null ? localDirectory : dataDirectory);
        Path marker = root.resolve(MARKER_NAME);
        if (!Files.exists(marker)) {
            requireEmpty(root);
        }
        Path backupDirectory = workingDirectory.getPath();
        workingDirectory.downloadFiles(BackupManifest.FILE_NAME::equals);
        BackupManifest manifest = BackupManifest.readFrom(backupDirectory);
        UUID clusterId;
        try (DataDirectory source = DiskDirectory.openReadOnly(backupDirectory);
                FileWorkers workers = new FileWorkers()) {
            Backup backup = new Backup(source, manifest.summary().position(), this::printMessage);
            // The run that prints the cluster ID has verified every file, so the others read only what they copy.
            boolean isFirst = givenClusterId == null;
            verifyVoterFiles(
                    workingDirectory,
                    backup,
                    manifest,
                    isFirst || config == null || !config.isShard(Objects.requireNonNull(replicaId)));
            RetainedSlices retained = manifest.isSharded() ? backup.readRetainedSlices() : null;
            if (config == null) {
                localSettings = addShardServers(localSettings, retained);
            }
            RestorePlan plan = config == null
                    ? RestorePlan.forLocalCluster(root, localSettings)
                    : RestorePlan.forServer(
                            config,
                            Objects.requireNonNull(replicaId),
                            root,
                            manifest.summary().sliceCount());
            SliceBackup slices =
                    retained == null ? null : new SliceBackup(source, retained, workers, this::printMessage);
            if (hasOtherLocalCluster(root, plan)
                    || plan.directories().values().stream().anyMatch(directory -> hasRunServer(directory, slices))) {
                requireEmpty(root);
            }
            clusterId = resolveClusterId(manifest, plan);
            if (slices != null) {
                verifySlices(workingDirectory, isFirst ? slices : slices.selectSlices(plan.listSlices()));
            }
            DiskDirectory.createDirectories(marker.toAbsolutePath());
            writeDirectories(plan, backup, slices, clusterId);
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

    /** Unless {@code readsAll}, it checks only the checkpoint, which lists the slice files. */
    private static void verifyVoterFiles(
            WorkingDirectory workingDirectory, Backup backup, BackupManifest manifest, boolean readsAll)
            throws IOException {
        boolean matchesManifest;
        if (readsAll) {
            workingDirectory.downloadFiles(key -> !key.startsWith(SealedFileNames.SLICES + "/"));
            backup.verifyFiles();
            matchesManifest = BackupManifest.describeBackup(backup, manifest.formatVersion())
                    .equals(manifest);
        } else {
            String checkpointName = SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, backup.position());
            workingDirectory.downloadFiles(
                    key -> key.equals(checkpointName) || key.startsWith(SealedFileNames.FILE_LIST + "/"));
            matchesManifest = BackupManifest.computeChecksum(backup, manifest.formatVersion())
                    .equals(manifest.checksum());
        }
        if (!matchesManifest) {
            throw new CommandFailedException("the files in " + workingDirectory.getPath()
                    + " do not match the checksum, cluster or sources in " + BackupManifest.FILE_NAME);
        }
    }

    private static void verifySlices(WorkingDirectory workingDirectory, SliceBackup slices) throws IOException {
        Set<String> names =
                slices.files().keySet().stream().map(SliceFileName::toString).collect(Collectors.toSet());
        workingDirectory.downloadFiles(names::contains);
        slices.verifyFiles();
    }

    private static void writeDirectories(
            RestorePlan plan, Backup backup, @Nullable SliceBackup slices, UUID clusterId) {
        plan.directories().forEach((id, directory) -> {
            try (DataDirectory target = DiskDirectory.open(directory)) {
                List<Integer> ownSlices = plan.slicesByShardId().getOrDefault(id, List.of());
                if (plan.voterIds().contains(id)) {
                    SliceBackup.clearDirectory(target);
                    backup.restoreReplica(target, id, plan.voterIds(), clusterId, plan.archive());
                } else {
                    Objects.requireNonNull(slices).selectSlices(ownSlices).restoreServer(target, id, clusterId);
                }
            }
        });
    }

    private LocalClusterSettings addShardServers(LocalClusterSettings settings, @Nullable RetainedSlices retained) {
        if (retained == null) {
            if (shardCount != null) {
                throw new UsageException("--shards needs the backup of a sharded cluster");
            }
            return settings;
        }
        if (shardCount != null && shardCount < Slices.COPY_COUNT) {
            throw new UsageException(
                    "--shards must be at least " + Slices.COPY_COUNT + " for a sharded backup, not " + shardCount);
        }
        int sliceCount = retained.map().getSliceCount();
        long previousCount = retained.map().shardIdsBySlice().stream()
                .flatMap(List::stream)
                .distinct()
                .count();
        return settings.withSliceCount(sliceCount)
                .withShardCount(
                        shardCount != null
                                ? shardCount
                                : (int) Math.max(
                                        Slices.COPY_COUNT,
                                        Math.min(previousCount, (long) Slices.COPY_COUNT * sliceCount)));
    }

    private UUID resolveClusterId(BackupManifest manifest, RestorePlan plan) {
        String suffix = plan.computeIdSuffix(manifest);
        if (givenClusterId == null) {
            String random = ClusterIds.inheritLineage(
                            UUID.randomUUID(), manifest.summary().clusterId())
                    .toString();
            return UUID.fromString(random.substring(0, random.length() - suffix.length()) + suffix);
        }
        if (!givenClusterId.toString().endsWith(suffix)) {
            throw new UsageException("--cluster-id " + givenClusterId + " was not printed by a restore of this backup"
                    + (manifest.isSharded() ? " with these shard servers and failure domains" : ""));
        }
        return givenClusterId;
    }

    /** Returns null for a local cluster. */
    private @Nullable ClusterConfig loadConfig() {
        if (localDirectory == null && configFile != null && replicaId != null && dataDirectory != null) {
            if (shardCount != null) {
                throw new UsageException("--shards needs --directory; --config lists the shard servers");
            }
            ClusterConfig config = ClusterConfig.loadForReplica(configFile, replicaId);
            if (!config.isShard(replicaId)) {
                replicaId = ClientOptions.resolveReplicaId("--id", replicaId, config);
            }
            return config;
        }
        if (localDirectory == null || configFile != null || replicaId != null || dataDirectory != null) {
            throw new UsageException("pass either --directory, or --config, --id and --data-directory");
        }
        return null;
    }

    private static boolean hasOtherLocalCluster(Path root, RestorePlan plan) throws IOException {
        if (!LocalCluster.existsIn(root)) {
            return false;
        }
        LocalCluster existing = LocalCluster.open(root);
        return !existing.getReplicaIds().equals(List.copyOf(plan.directories().keySet()))
                || !existing.getShardIds()
                        .equals(List.copyOf(plan.slicesByShardId().keySet()));
    }

    /** Returns whether a voter or a shard server has added data to the result of an interrupted restore. */
    private static boolean hasRunServer(Path dataDirectory, @Nullable SliceBackup slices) {
        try (DataDirectory directory = DiskDirectory.openReadOnly(dataDirectory)) {
            LogReader log = new LogReader(directory);
            return log.getLastIndex() > log.getBaseIndex()
                    || (directory.hasFile(SealedFileNames.SHARD_IDENTITY)
                            && SliceFileName.listNames(directory).stream()
                                    .anyMatch(name ->
                                            slices == null || !slices.files().containsKey(name)));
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
