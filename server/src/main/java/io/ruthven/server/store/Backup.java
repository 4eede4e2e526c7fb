package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.HardState;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceStatuses;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileReceiver;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint at {@code position} and the files that it refers to, in a directory of their own. Every method blocks.
 *
 * @param progressListener receives a description of each step
 */
public record Backup(DataDirectory directory, long position, Consumer<String> progressListener) {

    /** Lists the files that a restore needs; the checkpoint is the last. */
    public List<SealedFileInfo> listFiles() {
        CheckpointHeader header = readHeader();
        VerifiedDirectory files = createVerifiedView(directory);
        return ColdFileSet.expectAllFiles(header, files).listRequiredNames().stream()
                .map(files::resolveExpectedFile)
                .toList();
    }

    /** Reads all files back, and deletes those that are corrupt. Returns whether all were intact. */
    public boolean deleteCorruptFiles() {
        boolean areAllIntact = true;
        try {
            for (SealedFileInfo file : listFiles()) {
                try {
                    verifyFile(file);
                } catch (CorruptFileException e) {
                    deleteCorruptFile(e);
                    areAllIntact = false;
                }
            }
        } catch (CorruptFileException e) {
            deleteCorruptFile(e);
            return false;
        }
        return areAllIntact;
    }

    /** Deletes what an earlier backup or an interrupted run has left. */
    public void deleteUnlistedFiles() {
        deleteFilesExcept(
                directory, listFiles().stream().map(SealedFileInfo::name).collect(Collectors.toSet()));
    }

    /** Reads every byte back. */
    public void verifyFiles() {
        listFiles().forEach(this::verifyFile);
    }

    /** Loads the checkpoint. */
    public BackupSummary readSummary() {
        return BackupSummary.readSummary(directory, readHeader(), readState());
    }

    /** Loads the checkpoint, which must be that of a sharded cluster. It reads no history. */
    public RetainedSlices readRetainedSlices() {
        return Objects.requireNonNull(findRetainedSlices());
    }

    /** Like {@link #readRetainedSlices}, and returns null if the checkpoint has the rows itself. */
    public @Nullable RetainedSlices findRetainedSlices() {
        StateMachine state = readState();
        ShardCatalog shards = state.findShardCatalog();
        return shards == null ? null : SliceStatuses.listRetainedSlices(shards, state.getLog());
    }

    private StateMachine readState() {
        PositionStore positions = new PositionStore(PositionSettings.createDefault(1), Runnable::run);
        return createCheckpointFiles().readState(position, new InMemoryFillHistory(), positions, () -> {});
    }

    /** Restores a replica of a cluster without an archive. */
    public void restoreReplica(DataDirectory target, int replicaId, List<Integer> voterIds, UUID clusterId) {
        restoreReplica(target, replicaId, voterIds, clusterId, null);
    }

    /**
     * Makes {@code target} an undamaged voter of the new cluster {@code clusterId}, in place of any interrupted restore.
     * The hard state is written last, so until then it counts as a damaged disk.
     *
     * @param archiveDirectory the new cluster's archive, which takes the closed history if {@code target} is short of space
     */
    public void restoreReplica(
            DataDirectory target,
            int replicaId,
            List<Integer> voterIds,
            UUID clusterId,
            @Nullable DataDirectory archiveDirectory) {
        clearDirectory(target);
        CheckpointMetadata metadata = readMetadata();
        HardState hardState = new HardState(replicaId, voterIds, clusterId, metadata.term(), null, false);
        Archive archive = archiveDirectory == null ? null : new Archive(archiveDirectory, () -> hardState);
        // The other half is for the log and the index. A restore that fits does not depend on the archive.
        if (archive != null
                && listFiles().stream().mapToLong(SealedFileInfo::size).sum() > target.getFreeBytes() / 2
                && archive.isReachable()) {
            distributeFiles(target, archive);
        } else {
            copyFiles(target, null);
        }
        Executor inline = Runnable::run;
        SegmentedLog log = SegmentedLog.open(
                target, LogSettings.DEFAULT, new LogExecutors(inline, inline, inline, inline), IoPacer.UNPACED);
        log.reset(metadata.index(), metadata.term());
        log.saveHardState(hardState);
    }

    /** Deletes what {@link #restoreReplica} has written. */
    public static void clearDirectory(DataDirectory target) {
        target.listFiles("log").forEach(target::deleteFile);
        deleteFilesExcept(target, Set.of());
    }

    /** Stores each file where a running replica keeps it. */
    private void distributeFiles(DataDirectory target, Archive archive) {
        ColdFileSet coldFiles = ColdFileSet.expectAllFiles(readHeader(), createVerifiedView(directory))
                .withEndOfDayCuts(readState().getCuts().getEndOfDayCuts());
        for (SealedFileInfo file : listFiles()) {
            if (!coldFiles.isColdFile(file.name())
                    || coldFiles.servesOpenDates(file.name())
                    || !tryArchiveFile(file, archive)) {
                copyFile(file, target, null);
            }
        }
    }

    private boolean tryArchiveFile(SealedFileInfo file, Archive archive) {
        progressListener.accept("archiving " + file.name());
        try {
            archive.storeFile(directory, file, IoPacer.UNPACED);
            return true;
        } catch (CorruptFileException | UncheckedIOException e) {
            progressListener.accept("the archive has failed: " + e.getMessage());
            return false;
        }
    }

    public CheckpointMetadata readMetadata() {
        return readHeader().metadata();
    }

    private CheckpointHeader readHeader() {
        return createCheckpointFiles().readHeader(position);
    }

    /** Takes a file that the directory lacks from {@code archive}. A cold file that fails goes to {@code coldFailureHandler}. */
    public void copyFiles(
            DataDirectory target, @Nullable Archive archive, Consumer<CorruptFileException> coldFailureHandler) {
        Set<String> hotNames = Set.copyOf(readHeader().listHotNames());
        for (SealedFileInfo file : listFiles()) {
            try {
                copyFile(file, target, archive);
            } catch (CorruptFileException e) {
                if (hotNames.contains(file.name()) || !e.getFileName().equals(file.name())) {
                    throw e;
                }
                coldFailureHandler.accept(e);
            }
        }
    }

    public void copyFiles(DataDirectory target, @Nullable Archive archive) {
        copyFiles(target, archive, failure -> {
            throw failure;
        });
    }

    private void copyFile(SealedFileInfo file, DataDirectory target, @Nullable Archive archive) {
        progressListener.accept("copying " + file.name());
        try (DataFile input = archive == null || directory.hasFile(file.name())
                        ? directory.openFile(file.name())
                        : archive.openFile(file);
                SealedFileReceiver receiver = new SealedFileReceiver(target, file, IoPacer.UNPACED)) {
            receiver.copyFrom(input);
        }
    }

    /** Returns a view that adds no checksum tables to the backup. */
    public static VerifiedDirectory createVerifiedView(DataDirectory directory) {
        return new VerifiedDirectory(directory, null, Long.MAX_VALUE);
    }

    /** Deletes the scratch files, and the sealed files outside {@code retainedNames}. */
    public static void deleteFilesExcept(DataDirectory directory, Set<String> retainedNames) {
        Stream.concat(SealedFileNames.SUBDIRECTORIES.stream(), Stream.of(SealedFileNames.SCRATCH))
                .flatMap(subdirectory -> directory.listFiles(subdirectory).stream())
                .filter(name -> name.startsWith(SealedFileNames.SCRATCH)
                        || (SealedFileNames.parseNumber(name) >= 0 && !retainedNames.contains(name)))
                .forEach(directory::deleteFile);
    }

    private void verifyFile(SealedFileInfo info) {
        progressListener.accept("verifying " + info.name());
        try (SealedFile file = SealedFile.open(directory, info.name())) {
            file.verifyContents(info, IoPacer.UNPACED);
        }
    }

    private void deleteCorruptFile(CorruptFileException cause) {
        progressListener.accept("discarding a copy: " + cause.getMessage());
        directory.deleteFile(cause.getFileName());
    }

    private CheckpointFiles createCheckpointFiles() {
        return new CheckpointFiles(directory, 1);
    }
}
