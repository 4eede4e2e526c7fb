package io.ruthven.server.store;

import io.ruthven.history.HistorySettings;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.storage.file.AveragingPacer;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.concurrent.Executor;

/** What a {@link StateStore} needs to create state machines and their histories. */
public record StoreEnvironment(
        Platform platform,
        EventLoop sequencer,
        VerifiedDirectory directory,
        StoreSettings settings,
        HistorySettings historySettings,
        PositionSettings positionSettings,
        Executor shardWorkers,
        int requiredReportCount) {

    IoPacer createPacer(int percent) {
        return IoPacer.withDutyCycle(platform.getClock(), percent);
    }

    FileTransfer createTransfer(String scratchName, Executor executor) {
        return new FileTransfer(
                directory,
                scratchName,
                executor,
                new AveragingPacer(platform.getClock(), settings.transferPercent()),
                settings.chunkBytes());
    }

    /** Runs {@code task} on {@code executor} after {@code delayNs}. Thread-safe. */
    void scheduleTask(long delayNs, Executor executor, Runnable task) {
        sequencer.execute(() -> sequencer.schedule(delayNs, () -> executor.execute(task)));
    }
}
