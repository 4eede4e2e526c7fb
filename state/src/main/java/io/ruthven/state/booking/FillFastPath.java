package io.ruthven.state.booking;

import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.Closure;
import io.ruthven.state.collection.KeyIndexer;

/**
 * Applies fills and groups of fills without allocation, if they certainly succeed. In any doubt it leaves the command to
 * {@link Transaction}, which gives the same state and history bytes for the commands that both accept.
 *
 * <p>Each step is a short loop over a range of the run's fills, from {@code start} to {@code end} exclusive, so that
 * their cache misses overlap. A step that checks returns the index of the first fill that fails, or else {@code end}.
 */
final class FillFastPath {
    /** No valid amount has this value, and it propagates through further multiplications by nonzero factors. */
    private static final long OVERFLOW = Long.MIN_VALUE;

    // A reservation is the effect of one fill on its row, for which the bounds have been raised.
    private static final int INSTRUMENT_INDEX = 0;
    private static final int QUANTITY = 1;
    private static final int CASH_HIGH = 2;
    private static final int CASH_LOW = 3;
    private static final int RESERVATION_LENGTH = 4;

    private final BookingContext context;
    private final Catalogs catalogs;
    private final HistoryRecorder recorder;
    private final PositionBook book;
    private final InstrumentTable instruments;
    private final SourceCounters counters;
    private final PendingFilter pendingFilter;
    private final FillRecords records = new FillRecords();

    /** Those of the latest {@link #reserveFills}, in order. */
    private final long[] reservations = new long[RESERVATION_LENGTH * FillRecords.MAX_COUNT];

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
        prefetchSink = run.prefetchContents() + instruments.prefetchInstruments(run.fills);
        context.prefetchKeys(run);
    }

    /** Implements {@link Ledger#applySpan}. */
    int applySpan(PreparedRun run, int commandIndex) {
        int start = run.getFirstFill(commandIndex);
        int end = start + context.countUnbookedFills(run, commandIndex);
        end = checkDatesAndAmendments(run.fills, start, end);
        end = reserveFills(run.fills, start, end);
        if (start < end) {
            commitFills(run, start, end, catalogs.getLog().getPosition() + 1, 1);
            catalogs.getLog().advancePosition(end - start);
        }
        return end - start;
    }

    boolean tryApplyCommand(PreparedRun run, int commandIndex) {
        int start = run.getFirstFill(commandIndex);
        int end = run.getFirstFill(commandIndex + 1);
        if (start == end
                || checkIdentities(run, start, end) < end
                || checkDatesAndAmendments(run.fills, start, end) < end
                || reserveFills(run.fills, start, end) < end) {
            return false;
        }
        commitFills(run, start, end, catalogs.getLog().getPosition(), 0);
        return true;
    }

    /** Repeats the effect of the recorded fill at {@code index} on its row and on the statistics. */
    boolean tryReplayFill(FillList fills, int index, long position, long timestampMicros) {
        if (!tryReserve(fills, index, 0)) {
            return false;
        }
        addToRow(fills, index, 0, position, timestampMicros);
        return true;
    }

    private int checkIdentities(PreparedRun run, int start, int end) {
        int index = start;
        while (index < end && !context.mayBeBooked(run, index) && !repeatsHash(run.fills, start, index)) {
            index++;
        }
        return index;
    }

    /** Checks that each fill's date is open and that no pending amendment names it. */
    private int checkDatesAndAmendments(FillList fills, int start, int end) {
        Closure closure = catalogs.getClosure();
        int index = start;
        while (index < end
                && !closure.isClosed(fills.getEpochDay(index))
                && !pendingFilter.mayAwait(fills.getHash(index))) {
            index++;
        }
        return index;
    }

    private int reserveFills(FillList fills, int start, int end) {
        int index = start;
        while (index < end && tryReserve(fills, index, (index - start) * RESERVATION_LENGTH)) {
            index++;
        }
        return index;
    }

    /** Computes cash as one 64 x 64-bit product, (quantity x price) x (multiplier x missing price decimals). */
    private boolean tryReserve(FillList fills, int index, int reservationOffset) {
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
        long cashHigh = Math.multiplyHigh(notional, factor);
        reservations[reservationOffset + INSTRUMENT_INDEX] = instrument;
        reservations[reservationOffset + QUANTITY] = quantity;
        reservations[reservationOffset + CASH_HIGH] = cashHigh;
        reservations[reservationOffset + CASH_LOW] = notional * factor;
        return book.tryRaiseBounds(instrument, quantity, cashHigh);
    }

    /** {@code positionStep} is 1 in a span and 0 in a group. */
    private void commitFills(PreparedRun run, int start, int end, long firstPosition, int positionStep) {
        long timestampMicros = catalogs.getLog().getTimestampMicros();
        records.reset(run, start, firstPosition, positionStep);
        for (int index = start; index < end; index++) {
            int reservationOffset = (index - start) * RESERVATION_LENGTH;
            int instrument = (int) reservations[reservationOffset + INSTRUMENT_INDEX];
            records.addRecord(
                    instruments.getUnscaledMultiplier(instrument),
                    instruments.getMultiplierScale(instrument),
                    timestampMicros);
        }
        addToRows(run.fills, start, end, timestampMicros);
        recorder.recordFills(records, start, end);
    }

    private void addToRows(FillList fills, int start, int end, long timestampMicros) {
        for (int index = start; index < end; index++) {
            addToRow(fills, index, (index - start) * RESERVATION_LENGTH, records.getPosition(index), timestampMicros);
        }
    }

    private void addToRow(FillList fills, int index, int reservationOffset, long position, long timestampMicros) {
        instruments.markHasRows((int) reservations[reservationOffset + INSTRUMENT_INDEX]);
        book.addFill(
                fills,
                index,
                reservations[reservationOffset + QUANTITY],
                reservations[reservationOffset + CASH_HIGH],
                reservations[reservationOffset + CASH_LOW]);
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
