package io.ruthven.server.store;

import io.ruthven.history.HistorySettings;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import java.util.concurrent.Executor;

/** What a {@link StateStore} needs to create state machines and their histories. */
public record StoreEnvironment(
        Platform platform,
        EventLoop sequencer,
        DataDirectory directory,
        StoreSettings settings,
        HistorySettings historySettings,
        PositionSettings positionSettings,
        Executor shardWorkers,
        int requiredReportCount) {

    IoPacer createPacer(int percent) {
        return IoPacer.withDutyCycle(platform.getClock(), percent);
    }

    /** Runs {@code task} on {@code executor} after {@code delayNs}. Thread-safe. */
    void scheduleTask(long delayNs, Executor executor, Runnable task) {
        sequencer.execute(() -> sequencer.schedule(delayNs, () -> executor.execute(task)));
    }
}
