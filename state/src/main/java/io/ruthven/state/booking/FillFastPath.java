package io.ruthven.state.booking;

import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.collection.IntKeyTable;

/**
 * Applies a fill from its encoded form without allocation, if it certainly succeeds. In any doubt it changes nothing and
 * leaves the fill to {@link Transaction}, which gives the same state and history bytes for the fills that both accept.
 */
final class FillFastPath {
    /** No valid amount has this value, and it propagates through further multiplications by nonzero factors. */
    private static final long OVERFLOW = Long.MIN_VALUE;

    private final Catalogs catalogs;
    private final HistoryRecorder recorder;
    private final PositionBook book;
    private final SourceCounters counters;
    private final PendingFilter pendingFilter;

    FillFastPath(BookingContext context) {
        catalogs = context.catalogs();
        recorder = context.recorder();
        book = context.book();
        counters = context.counters();
        pendingFilter = context.pendingFilter();
    }

    /** Requires that the identity of {@code fill} is unused. */
    boolean tryApplyFill(byte[] buffer, FillView fill, int bodyEnd, long hash) {
        if (catalogs.getClosure().isClosed(fill.getEpochDay())
                || pendingFilter.mayAwait(hash)
                || !book.hasAccount(fill.getAccountId())) {
            return false;
        }
        int slot = book.findInstrumentSlot(fill.getInstrumentId());
        LogState log = catalogs.getLog();
        if (slot == IntKeyTable.NO_SLOT || !tryAddToRow(slot, fill, log.getPosition(), log.getTimestampMicros())) {
            return false;
        }
        recorder.recordFill(
                buffer, fill, bodyEnd, hash, book.getUnscaledMultiplier(slot), book.getMultiplierScale(slot));
        return true;
    }

    /** Computes cash as one 64 x 64-bit product, (quantity x price) x (multiplier x missing price decimals). */
    boolean tryAddToRow(int slot, FillView fill, long position, long timestampMicros) {
        int quantityExponent = book.getQuantityScale(slot) - fill.getQuantityScale();
        int priceExponent = book.getPriceScale(slot) - fill.getPriceScale();
        if ((quantityExponent | priceExponent) < 0 || fill.getUnscaledQuantity() == 0) {
            return false;
        }
        long quantity = multiplyChecked(fill.getUnscaledQuantity(), Decimals.getPowerOfTen(quantityExponent));
        long notional = multiplyChecked(quantity, fill.getUnscaledPrice());
        long factor = multiplyChecked(-book.getUnscaledMultiplier(slot), Decimals.getPowerOfTen(priceExponent));
        if (quantity == OVERFLOW
                || notional == OVERFLOW
                || factor == OVERFLOW
                || !book.tryAddFill(slot, fill, quantity, Math.multiplyHigh(notional, factor), notional * factor)) {
            return false;
        }
        counters.countBooking(
                fill.getEpochDay(),
                fill.getSource(),
                fill.getUnscaledQuantity(),
                fill.getQuantityScale(),
                position,
                timestampMicros);
        return true;
    }

    private static long multiplyChecked(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) == product >> 63 ? product : OVERFLOW;
    }
}
