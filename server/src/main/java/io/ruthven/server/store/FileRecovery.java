package io.ruthven.server.store;

import io.ruthven.server.store.FileTransfer.Offer;
import io.ruthven.storage.file.AveragingPacer;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the local files to a complete checkpoint, for a load or after corruption. {@link #advanceRecovery} chooses
 * one step at a time from the current state, so loads, repairs and retries cannot interfere with each other. The
 * package-private methods are thread-safe; the rest run on the recovery thread.
 */
final class FileRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FileRecovery.class);

    private record LoadRequest(long logBaseIndex, Consumer<LoadedState> callback) {}

    private final StoreEnvironment environment;
    private final StoreHost host;
    private final FileCatalog catalog;
    private final CheckpointFiles checkpointFiles;
    private final Executor executor;
    private final StateLoader loader;
    private final FileTransfer transfer;

    /** Updates can delete files, so those that arrive while other threads load the state wait here. */
    private final List<Runnable> pendingUpdates = new ArrayList<>();

    private boolean isLoadingState;
    private @Nullable LoadRequest loadRequest;
    private int loadDownloadCount;
    private boolean isStepInProgress;
    private boolean isDamagePersisted;
    private volatile long minLoadIndex;
    private volatile String statusText = "";

    FileRecovery(
            StoreEnvironment environment,
            StoreHost host,
            FileCatalog catalog,
            CheckpointFiles checkpointFiles,
            List<FileSource> peers) {
        StoreSettings settings = environment.settings();
        this.environment = environment;
        this.host = host;
        this.catalog = catalog;
        this.checkpointFiles = checkpointFiles;
        executor = environment.platform().startWorkerPool("store-recovery", 1);
        loader = new StateLoader(environment, checkpointFiles, this::reportHistoryCorruption);
        transfer = new FileTransfer(
                environment.directory(),
                peers,
                executor,
                new AveragingPacer(environment.platform().getClock(), settings.transferPercent()),
                settings.chunkBytes(),
                this::setStatusText);
    }

    String getStatusText() {
        return statusText;
    }

    void requestLoad(long minIndex, long logBaseIndex, Consumer<LoadedState> callback) {
        setMinLoadIndex(minIndex);
        loader.runAfterHistoryTasks(() -> updateState(() -> {
            catalog.deleteScratchFiles(SealedFileNames.HISTORY);
            catalog.deleteScratchFiles(SealedFileNames.INDEX);
            loadRequest = new LoadRequest(logBaseIndex, callback);
            loadDownloadCount = 0;
        }));
    }

    /** Takes effect at the next step or retry of the load. */
    void setMinLoadIndex(long minIndex) {
        minLoadIndex = minIndex;
    }

    void retainCheckpoint(CheckpointHeader header) {
        updateState(() -> catalog.retainCheckpoint(header));
    }

    void reportCorruption(String name) {
        updateState(() -> catalog.recordFailedRead(name));
    }

    /** No peer has the open segment, and only a load rebuilds an index file, so damage to either reloads the state. */
    private void reportHistoryCorruption(String name) {
        reportCorruption(name);
        updateState(() -> {
            boolean isOpenSegment = name.startsWith(DataDirectory.SCRATCH)
                    && environment.directory().hasFile(name);
            if (loadRequest == null && (isOpenSegment || CheckpointHeader.isIndexFile(name))) {
                LOG.error("File {} is missing or fails a checksum; reloading the state to regenerate it", name);
                environment.sequencer().execute(host::reloadState);
            }
        });
    }

    private void updateState(Runnable update) {
        executor.execute(() -> {
            pendingUpdates.add(update);
            applyPendingUpdates();
        });
    }

    private void applyPendingUpdates() {
        if (!isLoadingState) {
            pendingUpdates.forEach(Runnable::run);
            pendingUpdates.clear();
            advanceRecovery();
        }
    }

    private void advanceRecovery() {
        if (isStepInProgress) {
            return;
        }
        List<String> corruptNames = catalog.listCorruptFiles();
        if (!corruptNames.isEmpty() && !isDamagePersisted) {
            persistDamage();
        } else if (loadRequest != null) {
            continueLoad(loadRequest);
        } else if (!corruptNames.isEmpty()) {
            isStepInProgress = true;
            transfer.collectOffers(offers -> repairOneFile(corruptNames, offers));
        } else if (isDamagePersisted) {
            isDamagePersisted = false;
            statusText = "";
            LOG.info("Every retained file is intact again");
            environment.sequencer().execute(host::markRepaired);
        }
    }

    private void persistDamage() {
        isStepInProgress = true;
        environment
                .sequencer()
                .execute(() -> host.markDamaged(() -> executor.execute(() -> {
                    isDamagePersisted = true;
                    finishStep();
                })));
    }

    private void continueLoad(LoadRequest request) {
        try {
            CheckpointHeader header = readNewestHeader();
            catalog.requireNoFailedReads(header);
            List<String> unusableNames = listUnusableFiles(header.listRequiredFiles());
            if (!isDamagePersisted && (header.metadata().index() < request.logBaseIndex || !unusableNames.isEmpty())) {
                LOG.error(
                        "The disk is damaged: the log starts after index {}, the newest checkpoint is at index {}, and its missing files are {}",
                        request.logBaseIndex,
                        header.metadata().index(),
                        unusableNames);
                persistDamage();
            } else if (header.metadata().index() < minLoadIndex || !unusableNames.isEmpty()) {
                isStepInProgress = true;
                long minIndex = Math.max(minLoadIndex, header.metadata().index());
                transfer.collectOffers(offers -> downloadCheckpoint(minIndex, unusableNames, offers));
            } else if (loadDownloadCount == 1) {
                isStepInProgress = true;
                transfer.collectOffers(offers -> downloadNewerCheckpoint(header, offers));
            } else {
                loadState(request, header);
            }
        } catch (CorruptFileException e) {
            updateState(() -> catalog.markCorrupt(e));
        }
    }

    private void loadState(LoadRequest request, CheckpointHeader header) {
        setStatusText("loading the state at position " + header.position());
        isLoadingState = true;
        CompletableFuture<LoadedState> loaded = loader.loadState(header);
        var unused = loaded.whenComplete((state, failure) -> executor.execute(() -> {
            try {
                completeLoad(request, header, loaded.join());
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof CorruptFileException cause)) {
                    throw e;
                }
                catalog.markCorrupt(cause);
            }
            isLoadingState = false;
            applyPendingUpdates();
        }));
    }

    private void completeLoad(LoadRequest request, CheckpointHeader header, LoadedState state) {
        catalog.abortInstallation();
        catalog.discardFailedReads();
        catalog.retainCheckpoint(header);
        loadRequest = null;
        statusText = "";
        // Completing a load also completes the repair, so later corruption must set the flag again.
        isDamagePersisted = false;
        environment.sequencer().execute(() -> request.callback.accept(state));
    }

    private CheckpointHeader readNewestHeader() {
        long position = catalog.findNewestCheckpoint();
        return position > 0 ? checkpointFiles.readHeader(position) : CheckpointHeader.EMPTY;
    }

    private void downloadCheckpoint(long minIndex, List<String> unusableNames, List<Offer> offers) {
        CheckpointHeader newest = FileTransfer.findNewestCheckpoint(offers).orElse(CheckpointHeader.EMPTY);
        List<String> corruptNames = new ArrayList<>(catalog.listCorruptFiles());
        corruptNames.retainAll(newest.listRequiredFiles());
        if (newest.metadata().index() < minIndex && unusableNames.isEmpty()) {
            retryStep("waiting for a peer that has a checkpoint at index " + minIndex + " or above");
        } else if (newest.metadata().index() < minIndex) {
            repairOneFile(unusableNames, offers);
        } else if (!corruptNames.isEmpty()) {
            repairOneFile(corruptNames, offers);
        } else {
            catalog.beginInstallation();
            downloadFiles(listUnusableFiles(newest.listAllFiles()), offers, () -> {
                catalog.commitInstallation();
                loadDownloadCount++;
            });
        }
    }

    /**
     * The peers may have checkpointed and compacted their logs during a long download, which would make loading {@code
     * downloaded} useless. This runs once per load, so frequent checkpoints cannot postpone the load indefinitely.
     */
    private void downloadNewerCheckpoint(CheckpointHeader downloaded, List<Offer> offers) {
        loadDownloadCount++;
        if (FileTransfer.findNewestCheckpoint(offers).orElse(downloaded).position() > downloaded.position()) {
            downloadCheckpoint(downloaded.metadata().index(), List.of(), offers);
        } else {
            finishStep();
        }
    }

    private void repairOneFile(List<String> names, List<Offer> offers) {
        names.stream()
                .filter(name -> offers.stream()
                        .anyMatch(offer -> offer.listing().files().containsKey(name)))
                .findFirst()
                .ifPresentOrElse(
                        name -> downloadFiles(List.of(name), offers, () -> catalog.markReplaced(name)),
                        () -> retryStep("waiting for a peer that has an intact copy of " + names));
    }

    private void downloadFiles(List<String> names, List<Offer> offers, Runnable onSuccess) {
        transfer.downloadFiles(names, offers, succeeded -> {
            if (succeeded) {
                onSuccess.run();
                finishStep();
            } else {
                retryStep("retrying a download that no peer completed");
            }
        });
    }

    private List<String> listUnusableFiles(List<String> names) {
        return names.stream().filter(name -> !catalog.isUsable(name)).toList();
    }

    private void retryStep(String reason) {
        setStatusText(reason);
        environment.scheduleTask(environment.settings().retryIntervalNs(), executor, this::finishStep);
    }

    private void finishStep() {
        isStepInProgress = false;
        advanceRecovery();
    }

    private void setStatusText(String text) {
        if (!text.equals(statusText)) {
            LOG.info("Storage is {}", text);
            statusText = text;
        }
    }
}
