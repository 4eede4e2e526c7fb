package io.ruthven.server.store;

import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.SealedFile;
import java.util.function.Consumer;

/** Builds a state machine and its history from local files. Successive histories share one set of threads. */
final class StateLoader {
    private static final int HISTORY_READ_THREAD_COUNT = 8;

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

    /** Blocks; throws {@code CorruptFileException} rather than return a partial state. */
    LoadedState loadState(CheckpointHeader header) {
        DiskFillHistory history = DiskFillHistory.create(historyEnvironment);
        try {
            StateMachine stateMachine = checkpointFiles.readState(header.position(), history);
            history.load(header.segments(), header.position());
            String checksum = header.position() == 0
                    ? ""
                    : SealedFile.readInfo(checkpointFiles.directory(), header.getFileName())
                            .formatChecksum();
            return new LoadedState(stateMachine, history, header.metadata(), checksum);
        } catch (CorruptFileException e) {
            history.close();
            throw e;
        }
    }
}
