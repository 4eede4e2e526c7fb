package io.ruthven.server.store;

import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Builds a state machine and its history from local files. Successive histories share one set of threads. */
final class StateLoader {
    private static final int HISTORY_READ_THREAD_COUNT = 24;

    private final StoreEnvironment environment;
    private final CheckpointFiles checkpointFiles;
    private final HistoryEnvironment historyEnvironment;

    StateLoader(StoreEnvironment environment, CheckpointFiles checkpointFiles, Consumer<String> corruptionListener) {
        Platform platform = environment.platform();
        this.environment = environment;
        this.checkpointFiles = checkpointFiles;
        this.historyEnvironment = new HistoryEnvironment(
                environment.directory(),
                environment.historySettings(),
                environment.createPacer(environment.settings().writePercent()),
                environment.sequencer(),
                platform.startWorkerPool("history-writer", 1),
                platform.startWorkerPool("history-merger", 1),
                platform.startWorkerPool("history-reader", HISTORY_READ_THREAD_COUNT),
                corruptionListener);
    }

    /** Runs {@code task} once a closed history can no longer touch its scratch files. */
    void runAfterHistoryTasks(Runnable task) {
        historyEnvironment
                .writeExecutor()
                .execute(() -> historyEnvironment.mergeExecutor().execute(task));
    }

    /**
     * Blocks to read the checkpoint, while other threads rebuild missing index files and load the index. Fails with a
     * {@code CorruptFileException} rather than yield a partial state, and only once no index file is being rebuilt.
     */
    CompletableFuture<LoadedState> loadState(CheckpointHeader header) {
        DiskFillHistory history = DiskFillHistory.create(historyEnvironment);
        CompletableFuture<Void> configured = new CompletableFuture<>();
        CompletableFuture<Void> historyLoaded = configured.thenCompose(
                unused -> history.load(header.segments(), header.getColdBlockCounts(), header.position()));
        return CompletableFuture.supplyAsync(
                        () -> readCheckpoint(header, history, () -> configured.complete(null)), Runnable::run)
                .whenComplete((state, failure) -> {
                    if (failure != null) {
                        configured.completeExceptionally(failure);
                    }
                })
                .thenCombine(historyLoaded, (state, unused) -> state)
                .whenComplete((state, failure) -> {
                    if (failure != null) {
                        history.close();
                    }
                });
    }

    private LoadedState readCheckpoint(CheckpointHeader header, DiskFillHistory history, Runnable onHistoryConfigured) {
        PositionStore positions = new PositionStore(environment.positionSettings(), environment.shardWorkers());
        StateMachine stateMachine =
                checkpointFiles.readState(header.position(), history, positions, onHistoryConfigured);
        stateMachine.setUnitChangeResults(environment.settings().unitChangeResults());
        new CatalogFiles(environment, historyEnvironment.onCorruptFile()).attachFiles(stateMachine);
        history.setStoredSegments(new ColdFileSet(
                header, stateMachine.getCheckpoints(), stateMachine.getCuts().getEndOfDayCuts()));
        if (header.position() == 0) {
            return new LoadedState(stateMachine, history, header.metadata(), header.listRecentIndexes(), "", 0);
        }
        SealedFileInfo file = SealedFile.readInfo(checkpointFiles.directory(), header.getFileName());
        return new LoadedState(
                stateMachine,
                history,
                header.metadata(),
                header.listRecentIndexes(),
                file.formatChecksum(),
                file.size());
    }
}
