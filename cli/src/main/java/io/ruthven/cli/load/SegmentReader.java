package io.ruthven.cli.load;

import io.ruthven.cli.framework.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Receives the checked rows of an input. */
@FunctionalInterface
interface SegmentReader {
    int PROGRESS_INTERVAL_LINES = 4096;

    /** Returns the receiver of the next segment, which one thread calls. */
    Consumer<InputCommand> openSegment();

    /** Reads each segment on its own thread. Of several errors, it throws the one that comes first in the input. */
    default void readSegments(List<? extends CommandSource> segments, Progress progress) {
        AtomicLong lineCount = new AtomicLong();
        List<CompletableFuture<Void>> readers = new ArrayList<>();
        for (CommandSource segment : segments) {
            Consumer<InputCommand> receiver = openSegment();
            Runnable reader = () -> segment.readCommands(command -> {
                receiver.accept(command);
                if (command.lineNumber() % PROGRESS_INTERVAL_LINES < command.rowCount()) {
                    progress.reportCount(lineCount.addAndGet(PROGRESS_INTERVAL_LINES));
                }
            });
            readers.add(CompletableFuture.runAsync(reader, task -> new Thread(task, "input-reader").start()));
        }
        readers.forEach(CompletableFuture::join);
    }
}
