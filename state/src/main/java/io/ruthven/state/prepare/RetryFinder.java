package io.ruthven.state.prepare;

import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.KeyProber;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * The third stage of the pipeline. It answers the fills that have the bytes of an applied, unamended fill of an open
 * date. Applied state is committed, so these answers are final. Whatever it misses is left to the sequencer. One thread
 * uses an instance at a time.
 */
public final class RetryFinder {
    /** Follows a fill's key in the key of the record that its first amendment writes. */
    private static final byte FIRST_REVISION = 1;

    private final FillHistory history;
    private final LongSupplier completedPosition;
    /** In the order of their last use, so the first is the most likely to be idle. */
    private final ArrayDeque<Search> searches = new ArrayDeque<>();

    private boolean[] mayBeNew = new boolean[PreparedBatch.MAX_COMMAND_COUNT];

    /** {@code completedPosition} is thread-safe, and returns a position up to which the history has every record. */
    public RetryFinder(FillHistory history, LongSupplier completedPosition) {
        this.history = history;
        this.completedPosition = completedPosition;
    }

    /**
     * Gives the retries in a resolved batch their early results. Returns true if it has finished. Otherwise the batch
     * belongs to a reader thread until that runs {@code onDone}.
     */
    public boolean answerRetries(PreparedBatch batch, Runnable onDone) {
        if (searches.isEmpty() || searches.getFirst().isReading) {
            searches.addFirst(new Search(batch, onDone));
        }
        Search search = searches.getFirst();
        if (search.searchMemory(batch)) {
            return true;
        }
        searches.addLast(searches.removeFirst());
        search.startReads(batch, onDone);
        return false;
    }

    /** The lookups of one batch. Reusable. */
    private final class Search implements Runnable {
        private final KeyProber prober = history.createProber();
        private final byte[] revisionKey = new byte[FillHistory.MAX_KEY_BYTES + 1];
        private final int[] unreadCommands = new int[PreparedBatch.MAX_COMMAND_COUNT];
        private int unreadCount;
        private PreparedBatch waitingBatch;
        private Runnable onReadsDone;
        volatile boolean isReading;

        Search(PreparedBatch batch, Runnable onDone) {
            waitingBatch = batch;
            onReadsDone = onDone;
        }

        /** Returns true if no command needs the disk. */
        boolean searchMemory(PreparedBatch batch) {
            FillList fills = batch.getFills();
            if (mayBeNew.length < fills.getCount()) {
                mayBeNew = new boolean[fills.getHashes().length];
            }
            prober.probeNewKeys(fills.getHashes(), fills.getCount(), mayBeNew);
            unreadCount = 0;
            for (int command = 0; command < batch.getCommandCount(); command++) {
                int index = batch.getFirstFill(command);
                if (!batch.isSingleFill(command)
                        || !(mayBeNew[index] || fills.mayBeOld(index))
                        || batch.hasEarlyResult(command)) {
                    continue;
                }
                if (prober.needsRead(fills.getHash(index))) {
                    unreadCommands[unreadCount++] = command;
                } else {
                    answerRetry(batch, command, false);
                }
            }
            return unreadCount == 0;
        }

        void startReads(PreparedBatch batch, Runnable onDone) {
            waitingBatch = batch;
            onReadsDone = onDone;
            isReading = true;
            history.getReadExecutor().execute(this);
        }

        @Override
        public void run() {
            for (int i = 0; i < unreadCount; i++) {
                answerRetry(waitingBatch, unreadCommands[i], true);
            }
            Runnable onDone = onReadsDone;
            isReading = false;
            onDone.run();
        }

        /**
         * The order of the three reads matters. A fill's own command may amend it, so only an original that was complete
         * before the second counts. Closing a date drops its amendments, so the lookup, which checks the date, is last.
         */
        private void answerRetry(PreparedBatch batch, int command, boolean mayRead) {
            FillList fills = batch.getFills();
            int index = batch.getFirstFill(command);
            int offset = fills.getKeyOffset(index);
            int keyLength = fills.getKeyLength(index);
            long maxPosition = completedPosition.getAsLong();
            if (mayBeAmended(batch.getBuffer(), offset, keyLength)) {
                return;
            }
            HistoryRecord original = prober.find(fills.getHash(index), batch.getBuffer(), offset, keyLength, mayRead);
            if (original != null
                    && original.getPosition() <= maxPosition
                    && original.startsWith(batch.getBuffer(), offset, fills.getBodyLength(index))) {
                batch.setEarlyDuplicate(command, original.getPosition());
            }
        }

        private boolean mayBeAmended(byte[] key, int offset, int length) {
            System.arraycopy(key, offset, revisionKey, 0, length);
            revisionKey[length] = FIRST_REVISION;
            return prober.mayContain(history.hashKey(revisionKey, 0, length + 1));
        }
    }
}
