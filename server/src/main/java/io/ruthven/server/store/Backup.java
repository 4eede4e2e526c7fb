package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.HardState;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionStore;
import io.ruthven.storage.file.AveragingPacer;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The checkpoint at {@code position} and the files that it refers to, in a directory of their own. For command-line
 * tools: every method blocks.
 *
 * @param progressListener receives a description of each step
 */
public record Backup(DataDirectory directory, long position, Consumer<String> progressListener) {
    private static final StoreSettings SETTINGS = StoreSettings.DEFAULT;

    /**
     * Downloads a checkpoint at or above {@code minPosition} on whose checksum two replicas agree. Keeps the matching
     * files of an interrupted download.
     *
     * @throws RequestFailedException if no file arrives within {@code timeout}
     */
    public static Backup download(
            DataDirectory directory,
            List<FileSource> replicas,
            long minPosition,
            Clock clock,
            Duration timeout,
            Consumer<String> progressListener)
            throws InterruptedException {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        VerifiedDirectory view = SETTINGS.wrapDirectory(directory);
        FileTransfer transfer = new FileTransfer(
                view, "copy", tasks::add, new AveragingPacer(clock, SETTINGS.transferPercent()), SETTINGS.chunkBytes());
        long deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
        while (clock.getMonotonicNs() - deadlineNs < 0) {
            Offers offers = runUntilCallback(tasks, callback -> Offers.collectOffers(replicas, tasks::add, callback));
            CheckpointHeader offered = offers.findNewestCheckpoint(Math.min(2, replicas.size()));
            Queue<String> names = new ArrayDeque<>(List.of(offered.getFileName()));
            while (offered.position() >= minPosition) {
                String name = names.remove();
                SealedFileInfo file =
                        Optional.ofNullable(offers.findFile(name, 1)).orElse(view.findExpectedFile(name));
                if (file == null) {
                    break;
                }
                if (!hasIntactFile(directory, file)) {
                    progressListener.accept("downloading " + name);
                    if (!Backup.<Boolean>runUntilCallback(
                            tasks, callback -> transfer.downloadFile(file, offers.listSources(), callback))) {
                        break;
                    }
                    deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
                }
                if (name.equals(offered.getFileName())) {
                    CheckpointHeader header = new CheckpointFiles(directory, 1).readHeader(offered.position());
                    header.expectFiles(view);
                    names.addAll(header.listRequiredNames());
                    names.remove(name);
                }
                if (names.isEmpty()) {
                    return new Backup(directory, offered.position(), progressListener);
                }
            }
            clock.sleepNs(SETTINGS.retryIntervalNs());
        }
        throw new RequestFailedException(
                ErrorCode.UNAVAILABLE,
                "no two replicas supplied the same checkpoint at or above position " + minPosition + " within "
                        + timeout.toMillis() + " ms");
    }

    /** Lists the files; the checkpoint is the last. An index file may be absent, because loading rebuilds it. */
    public List<SealedFileInfo> listFiles() {
        CheckpointHeader header = createCheckpointFiles().readHeader(position);
        return Stream.concat(header.listIndexNames().stream(), header.listRequiredNames().stream())
                .filter(name -> !CheckpointHeader.isIndexFile(name) || directory.hasFile(name))
                .map(name -> SealedFile.readInfo(directory, name))
                .toList();
    }

    /** Reads every byte back and loads the checkpoint. Returns the summary of its state. */
    public LedgerSummary verifyContents() {
        for (SealedFileInfo info : listFiles()) {
            progressListener.accept("verifying " + info.name());
            try (SealedFile file = SealedFile.open(directory, info.name())) {
                file.verifyContents(IoPacer.UNPACED);
            }
        }
        PositionStore positions = new PositionStore(PositionSettings.createDefault(1), Runnable::run);
        return createCheckpointFiles()
                .readState(position, new InMemoryFillHistory(), positions, () -> {})
                .getSummary();
    }

    /**
     * Makes the empty {@code target} an undamaged voter of the new cluster {@code clusterId}. The hard state is written
     * last, so the result of an interrupted restore counts as a damaged disk.
     */
    public void restoreReplica(DataDirectory target, int replicaId, List<Integer> voterIds, UUID clusterId) {
        for (SealedFileInfo info : listFiles()) {
            progressListener.accept("copying " + info.name() + " to replica " + replicaId);
            copyFile(info, target);
        }
        CheckpointMetadata metadata =
                createCheckpointFiles().readHeader(position).metadata();
        Executor inline = Runnable::run;
        SegmentedLog log = SegmentedLog.open(
                target, LogSettings.DEFAULT, new LogExecutors(inline, inline, inline, inline), IoPacer.UNPACED);
        log.reset(metadata.index(), metadata.term());
        log.saveHardState(new HardState(replicaId, voterIds, clusterId, metadata.term(), null, false));
    }

    private void copyFile(SealedFileInfo info, DataDirectory target) {
        try (DataFile file = directory.openFile(info.name());
                SealedFileReceiver receiver = new SealedFileReceiver(target, info, IoPacer.UNPACED)) {
            receiver.copyFrom(file);
        }
    }

    private CheckpointFiles createCheckpointFiles() {
        return new CheckpointFiles(directory, 1);
    }

    /** Runs {@code tasks} on the calling thread until {@code operation} calls back. */
    private static <T> T runUntilCallback(BlockingQueue<Runnable> tasks, Consumer<Consumer<T>> operation)
            throws InterruptedException {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        while (results.isEmpty()) {
            tasks.take().run();
        }
        return results.get(0);
    }

    private static boolean hasIntactFile(DataDirectory directory, SealedFileInfo expected) {
        try (SealedFile file = SealedFile.open(directory, expected.name())) {
            file.verifyContents(expected, IoPacer.UNPACED);
            return true;
        } catch (CorruptFileException e) {
            return false;
        }
    }
}
