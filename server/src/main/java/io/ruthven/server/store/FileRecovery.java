package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the hot files to a complete checkpoint, for a load or after corruption. {@link #advanceRecovery} chooses one
 * {@link Step} at a time from the current state, so loads, repairs and retries cannot interfere with each other. The
 * package-private methods are thread-safe; the rest run on the recovery thread.
 */
final class FileRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FileRecovery.class);

    private static final int RETRIES_PER_CHECKPOINT_REQUEST = 50;
    private static final int RETRIES_BEFORE_RELOAD = 50;

    private enum Step {
        IDLE,
        DOWNLOADING,
        /** Other threads read the files, so the updates, which can delete them, wait. */
        LOADING,
        AWAITING_RETRY
    }

    /** A load and its progress. */
    private static final class Load {
        final long logBaseIndex;
        final Consumer<LoadedState> callback;

        int installationCount;
        int retryCount;
        boolean hasComparedFiles;

        Load(long logBaseIndex, Consumer<LoadedState> callback) {
            this.logBaseIndex = logBaseIndex;
            this.callback = callback;
        }
    }

    private final StoreEnvironment environment;
    private final VerifiedDirectory directory;
    private final StoreHost host;
    private final FileCatalog catalog;
    private final CheckpointFiles checkpointFiles;
    private final List<FileSource> peers;
    private final Consumer<String> damageListener;
    private final Executor executor;
    private final StateLoader loader;
    private final FileTransfer transfer;
    private final ColdFiles coldFiles;
    private final Version1Checksums version1Checksums;
    private final List<Runnable> pendingUpdates = new ArrayList<>();
    private Step step = Step.IDLE;
    private long awaitedPosition;
    private int awaitedRetryCount;
    private int replacementRetryCount;
    private @Nullable PeerCheckpointNeed peerCheckpointNeed;
    private volatile @Nullable Load load;
    private volatile long minLoadIndex;
    private volatile boolean isCheckpointLost;
    private volatile boolean hasLoaded;
    private volatile String statusText = "";

    FileRecovery(
            StoreEnvironment environment,
            StoreHost host,
            FileCatalog catalog,
            CheckpointFiles checkpointFiles,
            List<FileSource> peers,
            Consumer<String> damageListener) {
        this.environment = environment;
        this.host = host;
        this.catalog = catalog;
        this.checkpointFiles = checkpointFiles;
        this.peers = peers;
        this.damageListener = damageListener;
        directory = environment.directory();
        executor = environment.platform().startWorkerPool("store-recovery", 1);
        loader = new StateLoader(environment, checkpointFiles, this::reportHistoryCorruption);
        transfer = environment.createTransfer("hot-copy", executor);
        version1Checksums = new Version1Checksums(directory, peers.size() + 1);
        coldFiles = new ColdFiles(
                environment,
                catalog::getColdFiles,
                peers,
                damageListener,
                name -> updateState(() -> catalog.deleteArchivedFile(name)),
                name -> updateState(() -> catalog.deleteIfUnlisted(List.of(name))));
    }

    String getStatusText() {
        return statusText;
    }

    long getRepairCount() {
        return catalog.getRepairCount() + coldFiles.getRepairCount();
    }

    int getCorruptCount() {
        return catalog.listCorruptFiles().size() + coldFiles.getCorruptCount() + (isCheckpointLost ? 1 : 0);
    }

    /** A load in progress counts as one file, because its files are not yet known to be present. */
    int getMissingCount() {
        return (load == null && hasLoaded ? 0 : 1) + coldFiles.getMissingCount();
    }

    /** Waits for the tasks of {@code checkpointWriter}, which list files that the load may delete. */
    void requestLoad(long minIndex, long logBaseIndex, Executor checkpointWriter, Consumer<LoadedState> callback) {
        setMinLoadIndex(minIndex);
        loader.runAfterHistoryTasks(() -> checkpointWriter.execute(() -> updateState(() -> {
            catalog.deleteScratchFiles(SealedFileNames.HISTORY);
            catalog.deleteScratchFiles(SealedFileNames.INDEX);
            load = new Load(logBaseIndex, callback);
        })));
    }

    /** Takes effect at the next step or retry of the load. */
    void setMinLoadIndex(long minIndex) {
        minLoadIndex = minIndex;
    }

    void requirePeerCheckpoint(PeerCheckpointNeed need) {
        updateState(() -> peerCheckpointNeed = need);
    }

    void retainCheckpoint(ColdFileSet files) {
        updateState(() -> {
            List<String> cooledNames = adoptCheckpoint(files);
            coldFiles.addFiles(cooledNames);
            if (files.getHeader().getDeletionPosition() > 0) {
                catalog.deleteUnlistedFiles();
            } else {
                catalog.deleteIfUnlisted(cooledNames);
            }
        });
    }

    void confirmCheckpoint(long position) {
        updateState(() -> {
            ColdFileSet files = catalog.getColdFiles();
            if (files.getHeader().position() == position) {
                coldFiles.deleteReleasedFiles(files);
            }
        });
    }

    /** Reads the file again, because it may have been deleted, downloaded or repaired since the read failed. */
    void reportCorruption(String name) {
        updateState(() -> {
            if (directory.isColdFile(name)) {
                coldFiles.reportFailedRead(name);
            } else if (catalog.isPresumedIntact(name) && !directory.isIntact(name, transfer.pacer())) {
                catalog.markCorrupt(new CorruptFileException(name, "is unreadable or fails a checksum"));
            }
        });
    }

    /** No peer has the open segment, and only a load rebuilds an index file, so damage to either reloads the state. */
    private void reportHistoryCorruption(String name) {
        reportCorruption(name);
        updateState(() -> {
            boolean isOpenSegment = name.startsWith(DataDirectory.SCRATCH) && directory.hasFile(name);
            if (load == null && (isOpenSegment || CheckpointHeader.isIndexFile(name))) {
                LOG.error("File {} is missing or fails a checksum; reloading the state to regenerate it", name);
                environment.sequencer().execute(host::reloadState);
            }
        });
    }

    private void updateState(Runnable update) {
        executor.execute(() -> {
            pendingUpdates.add(update);
            advanceRecovery();
        });
    }

    private void advanceRecovery() {
        if (step != Step.LOADING) {
            pendingUpdates.forEach(Runnable::run);
            pendingUpdates.clear();
        }
        if (step != Step.IDLE) {
            return;
        }
        if (load != null) {
            try {
                continueLoad(load);
            } catch (CorruptFileException e) {
                updateState(() -> catalog.markCorrupt(e));
            }
        } else if (!catalog.listCorruptFiles().isEmpty()) {
            collectOffers(offers -> repairOneFile(offers, () -> retryRepair(offers)));
        } else {
            statusText = "";
        }
    }

    private long getMinLoadIndex() {
        return peerCheckpointNeed == null ? minLoadIndex : Math.max(minLoadIndex, peerCheckpointNeed.getMinIndex());
    }

    private void continueLoad(Load request) {
        long position = catalog.findNewestCheckpoint();
        CheckpointHeader header = position > 0 ? checkpointFiles.readHeader(position) : CheckpointHeader.EMPTY;
        host.checkVersion(header.getVersion());
        header.expectFiles(directory);
        version1Checksums.expectFiles(header);
        List<String> hotNames = header.listHotNames();
        hotNames.stream()
                .filter(name -> !directory.hasFile(name))
                .forEach(name -> catalog.markCorrupt(new CorruptFileException(name, "is missing")));
        hotNames.stream().filter(catalog::isUsable).forEach(directory::resolveExpectedFile);
        long index = header.metadata().index();
        boolean isLost = index < request.logBaseIndex && !catalog.hasCorruptCheckpointAfter(position);
        if (isLost && !isCheckpointLost) {
            LOG.error(
                    "The disk is damaged: the log starts after index {}, and the newest checkpoint is at index {}",
                    request.logBaseIndex,
                    index);
            damageListener.accept(SealedFileNames.CHECKPOINTS);
        }
        isCheckpointLost = isLost;
        if (index < getMinLoadIndex() || !hotNames.stream().allMatch(catalog::isUsable)) {
            collectOffers(offers -> repairOneFile(
                    offers,
                    () -> installNewerCheckpoint(request, position, offers, () -> retryLoad(request, header, offers))));
        } else if (request.installationCount == 1) {
            // The peers may have compacted their logs during a long download. This runs once per load, so that frequent
            // checkpoints cannot postpone the load indefinitely.
            request.installationCount++;
            collectOffers(offers -> installNewerCheckpoint(request, position, offers, this::finishStep));
        } else if (!request.hasComparedFiles && version1Checksums.hasUnlistedFiles(header)) {
            // The peers may be waiting for the same comparison.
            catalog.publishListing(header);
            collectOffers(offers -> {
                markMismatchedFiles(header, offers);
                request.hasComparedFiles = version1Checksums.isComparisonComplete(header, offers);
                if (request.hasComparedFiles) {
                    finishStep();
                } else {
                    retryStep("waiting for a majority of the voters to confirm the history files");
                }
            });
        } else {
            loadState(request, header);
        }
    }

    /** Also discards the index file and the state, which may have been derived from the wrong contents. */
    private void markMismatchedFiles(CheckpointHeader header, Offers offers) {
        String problem = "differs from the copies of a majority of the voters";
        for (SealedFileInfo file : version1Checksums.findMismatchedFiles(header, offers)) {
            String indexName =
                    SealedFileNames.formatName(SealedFileNames.INDEX, SealedFileNames.parseNumber(file.name()));
            directory.expectFile(file);
            catalog.markCorrupt(new CorruptFileException(indexName, problem));
            catalog.markCorrupt(new CorruptFileException(file.name(), problem));
            if (load == null) {
                environment.sequencer().execute(host::reloadState);
            }
        }
    }

    /**
     * The peers may have replaced the file, without which this replica cannot write the checkpoint that replaces it.
     * If it does not reach their checkpoint, a load installs that.
     */
    private void retryRepair(Offers offers) {
        // The state in memory may be the only intact copy, and an idle cluster writes no checkpoint.
        if (catalog.listCorruptFiles()
                        .contains(catalog.getListing().checkpoint().getFileName())
                && ++replacementRetryCount % RETRIES_PER_CHECKPOINT_REQUEST == 0) {
            environment.sequencer().execute(host::requestCheckpoint);
        }
        if (catalog.getListing().checkpoint().position() >= awaitedPosition) {
            awaitedPosition = offers.findNewestCheckpoint(1).position();
            awaitedRetryCount = 0;
        } else if (++awaitedRetryCount % RETRIES_BEFORE_RELOAD == 0) {
            environment.sequencer().execute(host::reloadState);
        }
        retryStep("waiting for an intact copy of " + catalog.listCorruptFiles());
    }

    /** If the start of the log is lost, the peers' checkpoints may be too old as well, and an idle cluster writes none. */
    private void retryLoad(Load request, CheckpointHeader local, Offers offers) {
        if ((isCheckpointLost && ++request.retryCount % RETRIES_PER_CHECKPOINT_REQUEST == 0)
                || (peerCheckpointNeed != null && peerCheckpointNeed.isRequestDue())) {
            environment.sequencer().execute(host::requestCheckpoint);
        }
        if (!isCheckpointLost && canRegenerate(local, offers) && ++request.retryCount % RETRIES_BEFORE_RELOAD == 0) {
            LOG.warn("Discarding {}, whose files no peer has yet; the log will regenerate it", local.getFileName());
            catalog.deleteCheckpoint(local);
        }
        retryStep(describeLoadWait());
    }

    /** Returns whether a peer's older checkpoint needs no damaged file. The peers may need this voter to advance. */
    private boolean canRegenerate(CheckpointHeader local, Offers offers) {
        CheckpointHeader offered = offers.findNewestCheckpoint(1);
        return offered.position() > 0
                && offered.position() < local.position()
                && offered.metadata().index() >= getMinLoadIndex()
                && catalog.listCorruptFiles().stream()
                        .allMatch(name -> SealedFileNames.parseNumber(name) > offered.position());
    }

    private String describeLoadWait() {
        List<String> corruptNames = catalog.listCorruptFiles();
        if (peerCheckpointNeed != null && corruptNames.isEmpty()) {
            return peerCheckpointNeed.describeWait();
        }
        return "waiting for a peer that has "
                + (corruptNames.isEmpty()
                        ? "a checkpoint at index " + minLoadIndex + " or above"
                        : "an intact copy of " + corruptNames.get(0) + " (" + corruptNames.size()
                                + " files are damaged)");
    }

    private void loadState(Load request, CheckpointHeader header) {
        step = Step.LOADING;
        if (request.installationCount > 0) {
            environment.sequencer().execute(() -> host.onCheckpointInstalled(header.metadata()));
        }
        setStatusText("loading the state at position " + header.position());
        CompletableFuture<LoadedState> loaded = loader.loadState(header);
        var unused = loaded.whenComplete((state, failure) -> executor.execute(() -> {
            try {
                completeLoad(request, header, loaded.join());
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof CorruptFileException cause)) {
                    throw e.getCause() instanceof UncheckedIOException ioError ? ioError : e;
                }
                catalog.markCorrupt(cause);
            }
            finishStep();
        }));
    }

    private void completeLoad(Load request, CheckpointHeader header, LoadedState state) {
        catalog.abortInstallation();
        catalog.deleteCorruptFilesAfter(header.position());
        adoptCheckpoint(new ColdFileSet(
                header,
                state.stateMachine().getCheckpoints(),
                state.stateMachine().getCuts().getEndOfDayCuts()));
        coldFiles.checkAllFiles();
        hasLoaded = true;
        peerCheckpointNeed = null;
        load = null;
        environment.sequencer().execute(() -> request.callback.accept(state));
        catalog.deleteUnlistedFiles();
    }

    /** Returns the files that have become cold. */
    private List<String> adoptCheckpoint(ColdFileSet files) {
        List<String> cooledNames =
                directory.listExpectedNames().stream().filter(files::isColdFile).toList();
        catalog.retainCheckpoint(files);
        catalog.takeCorruptFiles(directory::isColdFile).forEach(coldFiles::reportFailedRead);
        CheckpointHeader header = files.getHeader();
        version1Checksums.saveList(header);
        if (header.contents() == null && header.position() > 0) {
            Offers.collectOffers(peers, executor, offers -> updateState(() -> markMismatchedFiles(header, offers)));
        }
        return cooledNames;
    }

    private void collectOffers(Consumer<Offers> callback) {
        step = Step.DOWNLOADING;
        Offers.collectOffers(peers, executor, callback);
    }

    private void repairOneFile(Offers offers, Runnable onFailure) {
        repairOneFile(catalog.listCorruptFiles().iterator(), offers, onFailure);
    }

    private void repairOneFile(Iterator<String> names, Offers offers, Runnable onFailure) {
        if (names.hasNext()) {
            downloadFile(names.next(), offers, this::finishStep, () -> repairOneFile(names, offers, onFailure));
        } else {
            onFailure.run();
        }
    }

    private void installNewerCheckpoint(Load request, long localPosition, Offers offers, Runnable onFailure) {
        // A voter of release 0.2.0 may have replayed the skipped entry wrongly. A learner has only one source.
        int minCopyCount = peerCheckpointNeed == null ? 1 : Math.min(peers.size(), environment.requiredReportCount());
        installAnyCheckpoint(
                request,
                offers.listCheckpoints(minCopyCount)
                        .filter(offered -> offered.position() > localPosition
                                && offered.metadata().index() >= getMinLoadIndex())
                        .iterator(),
                offers,
                onFailure);
    }

    /** The only copy of the newest checkpoint may be corrupt, and no other is written until this voter counts again. */
    private void installAnyCheckpoint(
            Load request, Iterator<CheckpointHeader> candidates, Offers offers, Runnable onFailure) {
        if (candidates.hasNext()) {
            installCheckpoint(
                    request,
                    candidates.next(),
                    offers,
                    () -> installAnyCheckpoint(request, candidates, offers, onFailure));
        } else {
            onFailure.run();
        }
    }

    private void installCheckpoint(Load request, CheckpointHeader offered, Offers offers, Runnable onFailure) {
        catalog.beginInstallation();
        Runnable commit = () -> {
            catalog.commitInstallation(offered.position());
            request.installationCount++;
            finishStep();
        };
        downloadUnusableFiles(
                List.of(offered.getFileName()).iterator(),
                offers,
                () -> {
                    try {
                        CheckpointHeader header = checkpointFiles.readHeader(offered.position());
                        host.checkVersion(header.getVersion());
                        header.expectFiles(directory);
                        downloadUnusableFiles(header.listHotNames().iterator(), offers, commit, onFailure);
                    } catch (CorruptFileException e) {
                        catalog.markCorrupt(e);
                        onFailure.run();
                    }
                },
                onFailure);
    }

    private void downloadUnusableFiles(Iterator<String> names, Offers offers, Runnable onSuccess, Runnable onFailure) {
        while (names.hasNext()) {
            String name = names.next();
            if (!catalog.isUsable(name)) {
                setStatusText("downloading " + name);
                downloadFile(name, offers, () -> downloadUnusableFiles(names, offers, onSuccess, onFailure), onFailure);
                return;
            }
        }
        onSuccess.run();
    }

    /** The peers' listings take precedence, because a file that they list may be known here only by a wrong footer. */
    private void downloadFile(String name, Offers offers, Runnable onSuccess, Runnable onFailure) {
        SealedFileInfo offered = offers.findFile(name, version1Checksums.getRequiredCopyCount(name));
        SealedFileInfo file = offered != null ? offered : directory.findExpectedFile(name);
        if (file == null) {
            executor.execute(onFailure);
            return;
        }
        transfer.downloadFile(file, offers.listSources(), succeeded -> {
            if (succeeded) {
                catalog.markRepaired(name);
                onSuccess.run();
            } else {
                onFailure.run();
            }
        });
    }

    private void retryStep(String reason) {
        step = Step.AWAITING_RETRY;
        setStatusText(reason + transfer.describeBackupErrors(catalog.listCorruptFiles()));
        environment.scheduleTask(environment.settings().retryIntervalNs(), executor, this::finishStep);
    }

    private void finishStep() {
        step = Step.IDLE;
        advanceRecovery();
    }

    private void setStatusText(String text) {
        if (!text.equals(statusText)) {
            LOG.info("Storage is {}", text);
            statusText = text;
        }
    }
}
