package io.ruthven.cli.load;

import io.ruthven.cli.framework.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The commands of a whole input, in one spool per segment. */
final class CheckedInput implements Closeable {
    private static final int PROGRESS_INTERVAL_LINES = 4096;

    private final List<CommandSpool> spools = new ArrayList<>();

    /** Reads each segment on its own thread. Of several errors, it throws the one that comes first in the input. */
    void readSegments(List<? extends CommandSource> segments, Progress progress) throws IOException {
        AtomicLong lineCount = new AtomicLong();
        List<CompletableFuture<Void>> readers = new ArrayList<>();
        for (CommandSource segment : segments) {
            CommandSpool spool = new CommandSpool();
            spools.add(spool);
            Runnable reader = () -> segment.readCommands(command -> {
                spool.appendCommand(command);
                if (command.lineNumber() % PROGRESS_INTERVAL_LINES < command.rowCount()) {
                    progress.reportCount(lineCount.addAndGet(PROGRESS_INTERVAL_LINES));
                }
            });
            readers.add(CompletableFuture.runAsync(reader, task -> new Thread(task, "input-reader").start()));
        }
        readers.forEach(CompletableFuture::join);
    }

    void replayCommands(CommandSpool.Visitor visitor) throws IOException {
        for (CommandSpool spool : spools) {
            spool.replayCommands(visitor);
        }
    }

    /** After an error, this also ends the remaining readers, at their next write. */
    @Override
    public void close() throws IOException {
        for (CommandSpool spool : spools) {
            spool.close();
        }
    }
}
