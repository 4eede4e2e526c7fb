package io.ruthven.state.prepare;

import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.KeyProber;
import java.util.function.LongSupplier;

/** Compares one fill with its original in the history. One thread uses an instance at a time. */
final class RetryMatcher {
    final KeyProber prober;
    private final FillHistory history;
    private final LongSupplier completedPosition;
    private final byte[] revisionKey = new byte[FillHistory.MAX_KEY_BYTES + 1];

    RetryMatcher(FillHistory history, LongSupplier completedPosition) {
        this.prober = history.createProber();
        this.history = history;
        this.completedPosition = completedPosition;
    }

    /**
     * The order of the three reads matters. A fill's own command may amend it, so only an original that was complete
     * before the second counts. Closing a date drops its amendments, so the lookup, which checks the date, is last.
     */
    void answerRetry(PreparedBatch batch, int command, int maxReadBlockCount) {
        FillList fills = batch.getFills();
        int index = batch.getFirstFill(command);
        int offset = fills.getKeyOffset(index);
        int keyLength = fills.getKeyLength(index);
        long maxPosition = completedPosition.getAsLong();
        if (mayBeAmended(batch.getBuffer(), offset, keyLength)) {
            return;
        }
        HistoryRecord original =
                prober.find(fills.getHash(index), batch.getBuffer(), offset, keyLength, maxReadBlockCount);
        if (original != null
                && original.getPosition() <= maxPosition
                && original.startsWith(batch.getBuffer(), offset, fills.getBodyLength(index))) {
            batch.setEarlyDuplicate(command, original.getPosition());
        }
    }

    private boolean mayBeAmended(byte[] key, int offset, int length) {
        System.arraycopy(key, offset, revisionKey, 0, length);
        revisionKey[length] = ChainKeys.FIRST_REVISION;
        return prober.mayContain(history.hashKey(revisionKey, 0, length + 1));
    }
}
