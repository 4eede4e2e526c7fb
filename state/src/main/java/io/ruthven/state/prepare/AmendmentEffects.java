package io.ruthven.state.prepare;

import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.rows.collection.Prefetch;
import org.jspecify.annotations.Nullable;

/**
 * What an amendment does if it is the first of its fill: the changes of rows, and its history records. Both depend only
 * on the two trades and their instruments' units, so any thread may compute them. Immutable.
 *
 * @param rootPosition the log position of the fill
 * @param removed the negation of the fill
 * @param added the contents of a correction, or null for a cancel
 */
public record AmendmentEffects(long rootPosition, Change removed, @Nullable Change added, Records records) {
    /** Amounts in the integer units of their instrument, with their term of the row digest. */
    public record Change(
            int accountId,
            int instrumentId,
            int instrumentIndex,
            long quantity,
            long cashHigh,
            long cashLow,
            long digestTerm) {
        public static Change of(
                int accountId, int instrumentId, int instrumentIndex, long quantity, long cashHigh, long cashLow) {
            long term = RowDigest.computeRowTerm(RowKey.pack(accountId, instrumentId), quantity, cashHigh, cashLow);
            return new Change(accountId, instrumentId, instrumentIndex, quantity, cashHigh, cashLow, term);
        }
    }

    /**
     * Four consecutive ranges of {@code bytes}: the record of the amendment's link, which starts with its identity; the
     * record of the fill's first revision; and the parts of the amendment's own record before and after its result.
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    public record Records(
            byte[] bytes, int linkKeyLength, int revisionKeyLength, int revisionOffset, int commandOffset, int tailOffset) {
        /** The link's revision takes one byte of its key. */
        public int getIdLength() {
            return linkKeyLength - 1;
        }
    }

    /** The caller must use the result. */
    long prefetchContents() {
        return Prefetch.loadRange(records.bytes, 0, records.bytes.length)
                + removed.digestTerm
                + (added == null ? 0 : added.digestTerm);
    }
}
