package io.ruthven.state.booking;

import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;

/**
 * Does most of the work of {@link RepeatFinder} in advance, on one thread other than the sequencer: it parses and hashes
 * the fills and compares them with all but the newest keys.
 */
public final class RepeatScreen {
    private final FillHistory history;
    private final KeyFilter oldKeys;
    private final CommandBatch batch;

    public RepeatScreen(FillHistory history) {
        this.history = history;
        this.oldKeys = history.createOldKeyFilter();
        this.batch = new CommandBatch(history);
    }

    /** The run must consist of {@code commandCount} length-prefixed commands, and the history must have its hash seed. */
    public ScreenedRun screenRun(byte[] buffer, int offset, int length, int commandCount) {
        ScreenedRun run = new ScreenedRun(history.getNewKeyFilter(), commandCount);
        batch.beginRun(buffer, offset, length, oldKeys);
        int commandIndex = 0;
        for (int count = batch.parseNext(true); count > 0; count = batch.parseNext(true)) {
            for (int index = 0; index < count; index++, commandIndex++) {
                run.endOffsets[commandIndex] = batch.getEndOffset(index);
                if (batch.isNewFill(index)) {
                    run.isNewFill[commandIndex] = true;
                    run.hashes[commandIndex] = batch.getHash(index);
                }
            }
        }
        return run;
    }
}
