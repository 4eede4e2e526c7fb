package io.ruthven.state.prepare;

import org.jspecify.annotations.Nullable;

/**
 * What an amendment does if it is the first of its fill: the changes of rows, and its history records. Both depend only
 * on the two trades and their instruments' units, so any thread may compute them. Immutable.
 *
 * @param rootPosition the log position of the fill
 * @param removed the negation of the fill
 * @param added the contents of a correction, or null for a cancel
 */
public record AmendmentEffects(
        long rootPosition, PreparedChange removed, @Nullable PreparedChange added, Records records) {
    /** The bytes of {@code booking} before its command are the record of its link and that of the fill's first revision. */
    public record Records(EncodedBooking booking, int linkKeyLength, int revisionOffset, int revisionKeyLength) {}

    /** The caller must use the result. */
    long prefetchContents() {
        return records.booking.prefetchBytes() + removed.digestTerm() + (added == null ? 0 : added.digestTerm());
    }
}
