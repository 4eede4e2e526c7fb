package io.ruthven.cli.backup;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Location;
import io.ruthven.cli.framework.S3Options;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.storage.WorkingDirectory;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.server.process.ResumeMemory;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.Backup;
import io.ruthven.shard.file.SliceBackup;
import io.ruthven.shard.file.SliceCollector;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.log.LogReader;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven backup}. */
@Command(
        name = "backup",
        description = "Copy a cluster's positions, fill history and retained cuts, and verify the copy.")
public final class BackupCommand extends BaseCommand {

    /** What an interrupted backup can leave. */
    private static final Set<String> OWN_ENTRIES = Set.of(
            SealedFileNames.CATALOG,
            SealedFileNames.CHECKPOINTS,
            SealedFileNames.HISTORY,
            SealedFileNames.INDEX,
            SealedFileNames.FILE_LIST,
            SealedFileNames.SLICES,
            SealedFileNames.SCRATCH,
            "lock",
            "lost+found");

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description = "A new directory or S3 URL, or that of an interrupted backup.")
    private Location output;

    @Option(
            names = "--previous",
            paramLabel = "DIR",
            description =
                    "An earlier backup on the same file system or also on S3, whose files the cluster need not send.")
    private @Nullable Location previous;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description = "Read the disk of one stopped replica, its log included, instead of a running cluster.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--archive-directory",
            paramLabel = "DIR",
            description = "With --data-directory: the replica's server.archive_directory.")
    private @Nullable Path archiveDirectory;

    @Option(
            names = "--allow-damaged-log",
            description =
                    "With --data-directory: back up the valid prefix of a damaged log, which can lack acknowledged fills.")
    private boolean allowsDamagedLog;

    @Option(
            names = "--omit-missing-history",
            description =
                    "With --data-directory: leave out the closed history and cuts through the last cold file that is missing.")
    private boolean omitsMissingHistory;

    @Option(
            names = "--slice-directory",
            paramLabel = "DIR",
            description =
                    "With --data-directory of a sharded cluster: a shard server's data directory or an earlier backup. Repeat it to cover every slice.")
    private List<Path> sliceDirectories = new ArrayList<>();

    @Option(
            names = "--rebuild-missing-slices",
            description =
                    "With --data-directory: leave out the slice files that are missing, if the restored cluster can compute them from the history.")
    private boolean rebuildsMissingSlices;

    @Option(
            names = "--unit-change-results",
            paramLabel = "LIST",
            description = "With --data-directory: the value of server.unit_change_results, if the backup asks for it.")
    private @Nullable String unitChangeResults;

    @Mixin
    private ClientOptions clientOptions;

    @Mixin
    private S3Options s3Options;

    @Override
    protected ExitStatus runCommand() throws IOException {
        if (previous != null && (previous instanceof Location.Remote) != (output instanceof Location.Remote)) {
            throw new UsageException("--previous and --output-directory must both be directories or both be S3 URLs");
        }
        printResult(runIn(output, this::writeBackup));
        return ExitStatus.SUCCESS;
    }

    private <T> T runIn(Location location, WorkingDirectory.Job<T> job) throws IOException {
        return WorkingDirectory.runJob(location, s3Options, clientOptions.getTimeout(), this::printMessage, job);
    }

    private JsonObject writeBackup(WorkingDirectory target) throws IOException {
        Path outputDirectory = target.getPath();
        checkOutputDirectory(outputDirectory);
        refuseForeignEntries(target.listRemoteKeys().stream().map(key -> key.replaceFirst("(?s)/.*", "")));
        JsonObject manifest = (dataDirectory != null
                        ? copyDisk(dataDirectory, outputDirectory)
                        : copyClusterAfterPrevious(outputDirectory))
                .toJson();
        manifest.writeFile(outputDirectory.resolve(BackupManifest.FILE_NAME));
        if (target.isMirror()) {
            Files.deleteIfExists(outputDirectory.resolve("lock"));
            target.uploadChanges(Set.of(BackupManifest.FILE_NAME));
        }
        return manifest;
    }

    private void checkOutputDirectory(Path outputDirectory) throws IOException {
        if (Files.exists(outputDirectory)) {
            try (Stream<Path> entries = Files.list(outputDirectory)) {
                refuseForeignEntries(entries.map(entry -> entry.getFileName().toString()));
            }
            // A backup empties its scratch directory, and creates the lock file before that directory.
            if (Files.exists(outputDirectory.resolve(SealedFileNames.SCRATCH))
                    && !Files.isRegularFile(outputDirectory.resolve("lock"))) {
                throw new UsageException("--output-directory " + outputDirectory + " already holds "
                        + SealedFileNames.SCRATCH + ", which no backup created; a backup never replaces data");
            }
        }
    }

    private void refuseForeignEntries(Stream<String> names) {
        Optional<String> foreignName = names.filter(name -> !OWN_ENTRIES.contains(name) && !name.startsWith("."))
                .sorted()
                .findFirst();
        if (foreignName.isPresent()) {
            throw new UsageException("--output-directory " + output + " already holds " + foreignName.get()
                    + "; a backup never replaces data");
        }
    }

    private BackupManifest copyClusterAfterPrevious(Path outputDirectory) throws IOException {
        if (archiveDirectory != null) {
            throw new UsageException("--archive-directory needs --data-directory");
        }
        if (!sliceDirectories.isEmpty() || rebuildsMissingSlices) {
            throw new UsageException("--slice-directory and --rebuild-missing-slices need --data-directory");
        }
        if (previous == null) {
            return copyCluster(outputDirectory, null);
        }
        return runIn(previous, source -> {
            source.downloadFiles();
            BackupManifest.readFrom(source.getPath());
            return copyCluster(outputDirectory, new PreviousBackup(source.getPath()));
        });
    }

    private BackupManifest copyCluster(Path outputDirectory, @Nullable PreviousBackup previousBackup)
            throws IOException {
        ClusterConfig config = clientOptions.loadConfig();

        ClientSettings settings = clientOptions.createSettings(config);
        List<Integer> learnerIds = settings.selectReplicaIds(config).stream()
                .filter(config::isLearner)
                .toList();
        // Learners supply the files. The voters still log the checkpoint and confirm its checksum.
        try (RuthvenClient client = clientOptions.openClient(
                        config,
                        learnerIds.isEmpty()
                                ? settings
                                : settings.withSite(null).withReplica(ClientSettings.ANY_REPLICA));
                DataDirectory directory = DiskDirectory.open(outputDirectory);
                FileWorkers workers = new FileWorkers()) {
            ClusterBackup cluster = new ClusterBackup(
                    client, learnerIds, directory, clientOptions.getTimeout(), workers, this::printMessage);
            long minPosition = cluster.logCheckpoint();
            if (previousBackup != null) {
                previousBackup.linkFiles(outputDirectory);
            }
            Backup backup = cluster.downloadFiles(minPosition);
            if (backup == null) {
                throw new CommandFailedException("files in " + outputDirectory + " fail their checksums after "
                        + ClusterBackup.MAX_DOWNLOAD_COUNT + " downloads");
            }
            return completeBackup(backup, workers, slices -> {});
        }
    }

    private BackupManifest copyDisk(Path disk, Path outputDirectory) {
        if (previous != null) {
            throw new UsageException("--previous cannot be combined with --data-directory");
        }
        if (clientOptions.hasHistoryFile()) {
            throw new UsageException("--history-file is checked only by a running cluster; with --data-directory,"
                    + " omit --history-file and check the position that the backup prints");
        }
        if (!Files.isDirectory(disk.resolve("log"))) {
            throw new UsageException("--data-directory " + disk + " is not a replica's: it has no directory log");
        }
        for (Path sliceDirectory : sliceDirectories) {
            if (!Files.isDirectory(sliceDirectory)) {
                throw new UsageException("--slice-directory " + sliceDirectory + " does not exist");
            }
        }
        CompletableFuture<Long> fatalError = new CompletableFuture<>();
        try (DataDirectory source = DiskDirectory.open(disk);
                DataDirectory target = DiskDirectory.open(outputDirectory);
                FileWorkers workers = new FileWorkers()) {
            LogReader log = new LogReader(source);
            String possibleLoss = ResumeMemory.describePossibleLoss(disk, log);
            if (possibleLoss != null && !allowsDamagedLog) {
                throw new CommandFailedException(possibleLoss + ", so --data-directory " + disk
                        + " can lack acknowledged fills; use another replica's disk, or pass --allow-damaged-log");
            }
            Archive archive = archiveDirectory == null
                    ? null
                    : new Archive(DiskDirectory.openReadOnly(archiveDirectory), log::getHardState);
            long position;
            try (Platform platform = new NioPlatform(null, fatalError::completeExceptionally)) {
                position = OfflineBackup.startBackup(
                                platform,
                                new OfflineBackup.Source(
                                        source,
                                        log,
                                        archive,
                                        omitsMissingHistory,
                                        ReplicaSettings.parseUnitChangeResults(unitChangeResults),
                                        new SliceCollector(
                                                sliceDirectories.stream()
                                                        .<DataDirectory>map(DiskDirectory::openReadOnly)
                                                        .toList(),
                                                rebuildsMissingSlices,
                                                target,
                                                workers,
                                                this::printMessage)),
                                target,
                                this::printMessage)
                        .applyToEither(fatalError, Function.identity())
                        .join();
            }
            Backup backup = new Backup(target, position, this::printMessage);
            backup.verifyFiles();
            if (possibleLoss != null) {
                printMessage("ruthven: warning: " + possibleLoss + ", so the backup lacks the later entries");
            }
            return completeBackup(backup, workers, SliceBackup::verifyFiles);
        }
    }

    private BackupManifest completeBackup(Backup backup, Executor workers, Consumer<SliceBackup> sliceCheck) {
        backup.deleteUnlistedFiles();
        BackupManifest manifest = BackupManifest.describeBackup(backup, BackupManifest.FORMAT_VERSION);
        if (manifest.isSharded()) {
            SliceBackup slices =
                    new SliceBackup(backup.directory(), backup.readRetainedSlices(), workers, this::printMessage);
            sliceCheck.accept(slices);
            slices.deleteUnlistedFiles();
        }
        return manifest;
    }
}
