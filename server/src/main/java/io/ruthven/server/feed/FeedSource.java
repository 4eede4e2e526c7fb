package io.ruthven.server.feed;

import io.ruthven.protocol.wire.Watermark;
import java.util.function.LongUnaryOperator;

/**
 * The history up to an applied position, for any thread. {@code terms} maps each such position to its term.
 *
 * @param cutPosition that of the newest unconfirmed cut, or 0
 * @param largePlanPosition that of the last large staged plan that {@code history} expands, or 0
 */
record FeedSource(
        FeedRecords history, long position, LongUnaryOperator terms, long cutPosition, long largePlanPosition) {
    Watermark getWatermark(long appliedPosition) {
        return new Watermark(appliedPosition, terms.applyAsLong(appliedPosition));
    }
}
