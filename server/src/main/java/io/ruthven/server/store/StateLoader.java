package io.ruthven.server.store;

import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.sealed.SealedFile;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Builds a state machine and its history from local files. Successive histories share one set of threads. */
final class StateLoader {
    private static final int HISTORY_READ_THREAD_COUNT = 16;

    private final CheckpointFiles checkpointFiles;
    private final HistoryEnvironment historyEnvironment;

    StateLoader(StoreEnvironment environment, CheckpointFiles checkpointFiles, Consumer<String> corruptionListener) {
        Platform platform = environment.platform();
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
     * Blocks to read the checkpoint, and then rebuilds missing index files on other threads. Fails with a {@code
     * CorruptFileException} rather than yield a partial state.
     */
    CompletableFuture<LoadedState> loadState(CheckpointHeader header) {
        DiskFillHistory history = DiskFillHistory.create(historyEnvironment);
        return CompletableFuture.supplyAsync(() -> readCheckpoint(header, history), Runnable::run)
                .thenCompose(state ->
                        history.load(header.segments(), header.position()).thenApply(unused -> state))
                .whenComplete((state, failure) -> {
                    if (failure != null) {
                        history.close();
                    }
                });
    }

    private LoadedState readCheckpoint(CheckpointHeader header, DiskFillHistory history) {
        StateMachine stateMachine = checkpointFiles.readState(header.position(), history);
        String checksum = header.position() == 0
                ? ""
                : SealedFile.readInfo(checkpointFiles.directory(), header.getFileName())
                        .formatChecksum();
        return new LoadedState(stateMachine, history, header.metadata(), checksum);
    }
}
