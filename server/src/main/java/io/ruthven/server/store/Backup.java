package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.HardState;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import io.ruthven.server.store.FileTransfer.Offer;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionStore;
import io.ruthven.storage.file.AveragingPacer;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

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
        FileTransfer transfer = new FileTransfer(
                directory,
                replicas,
                tasks::add,
                new AveragingPacer(clock, SETTINGS.transferPercent()),
                SETTINGS.chunkBytes(),
                progressListener);
        long deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
        while (clock.getMonotonicNs() - deadlineNs < 0) {
            List<Offer> offers = selectAgreeingOffers(
                    runUntilCallback(tasks, transfer::collectOffers), Math.min(2, replicas.size()));
            CheckpointHeader header = offers.isEmpty()
                    ? CheckpointHeader.EMPTY
                    : offers.get(0).listing().checkpoint();
            if (header.position() >= minPosition) {
                List<String> names = listMissingFiles(directory, header, offers);
                if (Backup.<Boolean>runUntilCallback(
                        tasks, callback -> transfer.downloadFiles(names, offers, callback))) {
                    return new Backup(directory, header.position(), progressListener);
                }
                if (listMissingFiles(directory, header, offers).size() < names.size()) {
                    deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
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
        return createCheckpointFiles().readHeader(position).listAllFiles().stream()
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
        try (SealedFile file = SealedFile.open(directory, info.name());
                SealedFileReceiver receiver = new SealedFileReceiver(target, info, IoPacer.UNPACED)) {
            while (!receiver.isComplete()) {
                long offset = receiver.getReceivedBytes();
                receiver.appendChunk(
                        file.readChunk(offset, (int) Math.min(SETTINGS.chunkBytes(), info.size() - offset)));
            }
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

    /** Returns the offers of the newest checkpoint whose file is identical in {@code requiredCount} of them, or none. */
    private static List<Offer> selectAgreeingOffers(List<Offer> offers, int requiredCount) {
        List<Offer> selected = List.of();
        long selectedPosition = 0;
        for (Offer candidate : offers) {
            CheckpointHeader header = candidate.listing().checkpoint();
            SealedFileInfo file = candidate.listing().files().get(header.getFileName());
            List<Offer> agreeing = offers.stream()
                    .filter(offer ->
                            file != null && file.equals(offer.listing().files().get(file.name())))
                    .map(offer -> new Offer(
                            offer.source(),
                            new FileListing(
                                    offer.listing().isLeader(),
                                    header,
                                    offer.listing().files())))
                    .toList();
            if (agreeing.size() >= requiredCount && header.position() > selectedPosition) {
                selected = agreeing;
                selectedPosition = header.position();
            }
        }
        return selected;
    }

    private static List<String> listMissingFiles(DataDirectory directory, CheckpointHeader header, List<Offer> offers) {
        return header.listAllFiles().stream()
                .filter(name -> !hasOfferedFile(directory, name, offers))
                .toList();
    }

    private static boolean hasOfferedFile(DataDirectory directory, String name, List<Offer> offers) {
        try {
            SealedFileInfo file = SealedFile.readInfo(directory, name);
            return offers.stream()
                    .anyMatch(offer -> file.equals(offer.listing().files().get(name)));
        } catch (CorruptFileException e) {
            return false;
        }
    }
}
