package io.ruthven.state.booking;

import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.collection.KeyIndexer;
import java.util.Arrays;

/**
 * Applies a fill or a group of fills without allocation, if it certainly succeeds. In any doubt it leaves the command to
 * {@link Transaction}, which gives the same state and history bytes for the commands that both accept.
 */
final class FillFastPath {
    /** No valid amount has this value, and it propagates through further multiplications by nonzero factors. */
    private static final long OVERFLOW = Long.MIN_VALUE;

    /** The effect of one fill on its row, for which the bounds have been raised. */
    private static final class Reservation {
        int instrumentIndex;
        long quantity;
        long cashHigh;
        long cashLow;
    }

    private final BookingContext context;
    private final Catalogs catalogs;
    private final HistoryRecorder recorder;
    private final PositionBook book;
    private final InstrumentTable instruments;
    private final SourceCounters counters;
    private final PendingFilter pendingFilter;
    private final Reservation single = new Reservation();
    private Reservation[] members = {};

    /** Keeps the compiler from removing prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    FillFastPath(BookingContext context) {
        this.context = context;
        catalogs = context.catalogs();
        recorder = context.recorder();
        book = context.book();
        instruments = book.getInstruments();
        counters = context.counters();
        pendingFilter = context.pendingFilter();
    }

    /** The run was written by another core, and the keys and instruments are scattered over memory. */
    void prefetchRun(PreparedRun run) {
        FillList fills = run.fills;
        byte[] buffer = run.getBuffer();
        long sum = instruments.prefetchInstruments(fills);
        for (int index = 0; index < fills.getCount(); index++) {
            sum += buffer[fills.getKeyOffset(index)];
        }
        prefetchSink = sum;
        context.prefetchKeys(run);
    }

    boolean tryApplyCommand(PreparedRun run, int commandIndex) {
        int firstFill = run.getFirstFill(commandIndex);
        int fillCount = run.getFirstFill(commandIndex + 1) - firstFill;
        if (fillCount != 1) {
            return fillCount > 1 && tryApplyGroup(run, firstFill, fillCount);
        }
        if (!isIdentityFree(run, firstFill) || !tryReserve(run.fills, firstFill, single)) {
            return false;
        }
        commitFill(run, firstFill, single);
        return true;
    }

    /** Repeats the effect of the recorded fill at {@code index} on its row and on the statistics. */
    boolean tryReplayFill(FillList fills, int index, long position, long timestampMicros) {
        if (!tryReserve(fills, index, single)) {
            return false;
        }
        addToRow(fills, index, single, position, timestampMicros);
        return true;
    }

    private boolean tryApplyGroup(PreparedRun run, int firstFill, int fillCount) {
        if (members.length < fillCount) {
            members = new Reservation[Math.min(2 * fillCount, Group.MAX_MEMBER_COUNT)];
            Arrays.setAll(members, index -> new Reservation());
        }
        for (int member = 0; member < fillCount; member++) {
            int index = firstFill + member;
            if (!isIdentityFree(run, index)
                    || repeatsHash(run.fills, firstFill, index)
                    || !tryReserve(run.fills, index, members[member])) {
                return false;
            }
        }
        for (int member = 0; member < fillCount; member++) {
            commitFill(run, firstFill + member, members[member]);
        }
        return true;
    }

    /** Returns true if the fill's date is open, and no booking or pending amendment has its identity. */
    private boolean isIdentityFree(PreparedRun run, int index) {
        return !catalogs.getClosure().isClosed(run.fills.getEpochDay(index))
                && !pendingFilter.mayAwait(run.fills.getHash(index))
                && !context.mayBeBooked(run, index);
    }

    /** Computes cash as one 64 x 64-bit product, (quantity x price) x (multiplier x missing price decimals). */
    private boolean tryReserve(FillList fills, int index, Reservation reservation) {
        int instrument = fills.getInstrumentIndex(index);
        if (instrument == KeyIndexer.NO_INDEX) {
            instrument = book.findInstrumentIndex(fills.getAccountId(index), fills.getInstrumentId(index));
            if (instrument == KeyIndexer.NO_INDEX) {
                return false;
            }
        }
        int quantityExponent = instruments.getQuantityScale(instrument) - fills.getQuantityScale(index);
        int priceExponent = instruments.getPriceScale(instrument) - fills.getPriceScale(index);
        if ((quantityExponent | priceExponent) < 0) {
            return false;
        }
        long quantity = multiplyChecked(fills.getUnscaledQuantity(index), Decimals.getPowerOfTen(quantityExponent));
        long notional = multiplyChecked(quantity, fills.getUnscaledPrice(index));
        long factor =
                multiplyChecked(-instruments.getUnscaledMultiplier(instrument), Decimals.getPowerOfTen(priceExponent));
        if (quantity == 0 || quantity == OVERFLOW || notional == OVERFLOW || factor == OVERFLOW) {
            return false;
        }
        reservation.instrumentIndex = instrument;
        reservation.quantity = quantity;
        reservation.cashHigh = Math.multiplyHigh(notional, factor);
        reservation.cashLow = notional * factor;
        return book.tryRaiseBounds(instrument, quantity, reservation.cashHigh);
    }

    private void commitFill(PreparedRun run, int index, Reservation reservation) {
        LogState log = catalogs.getLog();
        addToRow(run.fills, index, reservation, log.getPosition(), log.getTimestampMicros());
        recorder.recordFill(
                run.getBuffer(),
                run.fills,
                index,
                instruments.getUnscaledMultiplier(reservation.instrumentIndex),
                instruments.getMultiplierScale(reservation.instrumentIndex));
    }

    private void addToRow(FillList fills, int index, Reservation reservation, long position, long timestampMicros) {
        instruments.markHasRows(reservation.instrumentIndex);
        book.addFill(fills, index, reservation.quantity, reservation.cashHigh, reservation.cashLow);
        counters.countBooking(
                fills.getEpochDay(index),
                fills.getSource(index),
                fills.getUnscaledQuantity(index),
                fills.getQuantityScale(index),
                position,
                timestampMicros);
    }

    private static boolean repeatsHash(FillList fills, int firstIndex, int index) {
        for (int earlier = firstIndex; earlier < index; earlier++) {
            if (fills.getHash(earlier) == fills.getHash(index)) {
                return true;
            }
        }
        return false;
    }

    private static long multiplyChecked(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) == product >> 63 ? product : OVERFLOW;
    }
}
