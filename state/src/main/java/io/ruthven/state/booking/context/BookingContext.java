package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.OpeningBooking;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.prepare.PreparedAmendment;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.PreparedBooking;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that bookings read and change. */
public record BookingContext(
        Catalogs catalogs,
        FillHistory history,
        HistoryRecorder recorder,
        FillAttribution attribution,
        PositionStore positions,
        OverflowGuard book,
        SourceCounters counters,
        PendingFilter pendingFilter) {
    /** Loads the memory that {@link #mayBeBooked} reads for a resolved batch. */
    public void prefetchKeys(PreparedBatch batch) {
        if (batch.getFills().getCount() > 1) {
            KeyFilter keys = batch.isLikelyReplay() ? history : batch.getUncheckedKeys();
            keys.prefetch(batch.getFills().getHashes(), batch.getFills().getCount());
        }
    }

    /** Returns false if no booking has the identity of the fill at {@code index} of a resolved batch. */
    public boolean mayBeBooked(PreparedBatch batch, int index) {
        long hash = batch.getFills().getHash(index);
        return batch.getFills().mayBeOld(index)
                ? history.mayContain(hash)
                : batch.getUncheckedKeys().mayContain(hash);
    }

    /** Returns the number of batch-eligible commands from {@code startIndex} on whose identities are certainly not booked. */
    public int countUnbookedFills(PreparedBatch batch, int startIndex) {
        int firstFill = batch.getFirstFill(startIndex);
        int endFill = firstFill + batch.findSingleApplyCommand(startIndex) - startIndex;
        return batch.getUncheckedKeys().skipAbsentKeys(batch.getFills().getHashes(), firstFill, endFill) - firstFill;
    }

    /** Returns true if the command at {@code index} of a resolved batch is certainly a new booking of an open date. */
    public boolean isNewBooking(PreparedBatch batch, int index) {
        return isNewBooking(batch.findBooking(index));
    }

    public boolean isNewBooking(@Nullable PreparedBooking booking) {
        return booking != null && !catalogs.getClosedDates().isClosed(booking.getEpochDay()) && !booking.mayBeBooked();
    }

    /**
     * Returns true if {@code amendment} is new and certainly the only one that names its original, whose date is open,
     * and no pending amendment names it. Prepared records have the newest layout, so it is false under older versions.
     */
    public boolean isFirstAmendment(PreparedAmendment amendment) {
        return recorder.isSelfContained()
                && isNewBooking(amendment)
                && !catalogs.getClosedDates().isClosed(amendment.getOriginalEpochDay())
                && !amendment.mayFollowAmendment()
                && !pendingFilter.mayAwait(amendment.getIdHash())
                && !pendingFilter.mayAwait(amendment.getOriginalHash());
    }

    /** Returns the number of pending amendments that wait for the trades of a resolved batch, up to {@code maxCount}. */
    public int countWaitingAmendments(PreparedBatch batch, int maxCount) {
        int count = 0;
        for (int index = 0; index < batch.getCommandCount() && count < maxCount; index++) {
            if (batch.hasEarlyResult(index)
                    || (batch.isSingleFill(index)
                            && !pendingFilter.mayAwait(batch.getFills().getHash(batch.getFirstFill(index))))) {
                continue;
            }
            for (Booking booking : IdentityCheck.getBookings(batch.getCommand(index))) {
                if (count < maxCount && catalogs.getPending().awaitsOriginal(booking.id())) {
                    count += catalogs.getPending().countDescendants(booking.id(), maxCount - count);
                }
            }
        }
        return count;
    }

    /** Returns the position of the recent fill that the command at {@code commandIndex} copies, if that is cached. */
    public long findRecentOriginal(PreparedBatch batch, int commandIndex) {
        int index = batch.getFirstFill(commandIndex);
        if (!batch.isSingleFill(commandIndex)
                || catalogs.getClosedDates().isClosed(batch.getFills().getEpochDay(index))) {
            return RecentFills.NO_POSITION;
        }
        long position = recorder.getRecentFills().findPosition(batch, index);
        if (position != RecentFills.NO_POSITION) {
            recordDuplicate(position);
        }
        return position;
    }

    public void recordDuplicate(long originalPosition) {
        recorder.getRecentFills().recordDuplicate(getPosition(), originalPosition);
    }

    public void defineInstrument(Instrument instrument) {
        catalogs.getReference().putInstrument(instrument);
        book.getInstruments().defineInstrument(instrument);
    }

    public InstrumentUnits requireInstrument(int instrumentId) {
        int index = book.getInstruments().getIds().findIndex(instrumentId);
        RejectionException.rejectIf(index == KeyIndexer.NO_INDEX, Reason.UNKNOWN_INSTRUMENT);
        return book.getInstruments().getUnits(index);
    }

    /** Returns whether the result of {@code update} depends on a current definition. */
    public boolean readsAccount(UpdateAccount update) {
        return book.hasAccount(update.account().id())
                && update.statedFields().size() < UpdateAccount.Field.values().length;
    }

    public void requireAccount(int accountId) {
        RejectionException.rejectIf(!book.hasAccount(accountId), Reason.UNKNOWN_ACCOUNT);
    }

    /** Validates the contents of a fill, a correction or one side of a transfer, and returns their effect. */
    public RowChange evaluateExecution(Execution execution) {
        requireAccount(execution.accountId());
        return evaluateExecution(execution, requireInstrument(execution.instrumentId()));
    }

    /** Does {@link #evaluateExecution(Execution)}, on any thread, for a defined account and instrument. */
    public static RowChange evaluateExecution(Execution execution, InstrumentUnits instrument) {
        RejectionException.rejectIf(execution.quantity().signum() == 0, Reason.ZERO_QUANTITY);
        RejectionException.rejectIf(execution.price().scale() > instrument.priceScale(), Reason.EXCESS_DECIMALS);
        return RowChange.ofExecution(execution, instrument.multiplier());
    }

    public Delta convertToDelta(RowChange change, Booking booking) {
        return Delta.of(change, requireInstrument(change.instrumentId()), getRowDate(booking));
    }

    /** Returns the date that the changes of {@code booking} give their rows. */
    int getRowDate(Booking booking) {
        int epochDay = booking.id().getEpochDay();
        if (booking instanceof OpeningBooking) {
            return hasFeature(Feature.DATED_OPENINGS) ? RowDates.encodeOpening(epochDay) : epochDay - 1;
        }
        return epochDay;
    }

    /** The rules without a feature replay the logs of earlier releases, so they must never change. */
    public boolean hasFeature(Feature feature) {
        return catalogs.getLog().hasFeature(feature);
    }

    public boolean precedesVersion3(long position) {
        return !hasFeature(Feature.AMENDMENT_TIMELINES)
                || position < catalogs.getLog().getVersion3Position();
    }

    /** Returns the trade date of {@code id} or, from version 3 on, the closed date from which it was rebooked. */
    public int getOriginalEpochDay(FillId id) {
        return hasFeature(Feature.REBOOKED_IDS) ? RebookedIds.getOriginalEpochDay(id) : id.getEpochDay();
    }

    public long getPosition() {
        return catalogs.getLog().getPosition();
    }

    public ActionCatalog getActions() {
        return catalogs.getReference().getActions();
    }

    /** Records that {@code split} has converted a change at the current position. */
    public void recordConversion(BookedAction<Split> split) {
        BookedAction<Split> extended = new BookedAction<>(split.position(), getPosition(), split.action());
        catalogs.getReference().setActions(getActions().withSplit(extended));
    }

    public void countEntry(Booking booking, boolean isContinuation) {
        counters.countEntry(
                booking, isContinuation, getPosition(), catalogs.getLog().getTimestampMicros());
    }

    /** Does {@link #countEntry} for the own entry of {@code booking}. */
    public void countBooking(PreparedBooking booking) {
        counters.countBooking(
                booking.getEpochDay(),
                booking.getSource(),
                getPosition(),
                catalogs.getLog().getTimestampMicros());
    }

    /** Returns whether the row has an opening position, or a change dated before {@code epochDay}. */
    public boolean hasBalanceBefore(int accountId, int instrumentId, int epochDay) {
        return book.findFirstTradeDate(accountId, instrumentId) < epochDay;
    }

    public boolean isClosed(FillId id) {
        return catalogs.getClosedDates().isClosed(id.getEpochDay());
    }

    public void rejectIfClosed(FillId originalId) {
        RejectionException.rejectIf(isClosed(originalId), Reason.ORIGINAL_DATE_CLOSED);
    }

    /** Rejects a change of a row whose opening position already includes {@code epochDay}. */
    public void rejectIfOpenedAfter(int accountId, int instrumentId, int epochDay) {
        RejectionException.rejectIf(
                book.mayPrecedeOpening(accountId, instrumentId, epochDay)
                        && RowDates.opensAfter(book.findFirstTradeDate(accountId, instrumentId), epochDay),
                Reason.ROW_HAS_BALANCE);
    }

    /** Rejects undoing a change, made at {@code position} in the units of {@code epochDay}, that a split or expiry has used. */
    public void rejectIfSuperseded(int instrumentId, long position, int epochDay) {
        rejectIfSuperseded(instrumentId, position, getActions().getSplitsAfter(instrumentId, epochDay));
    }

    /**
     * Does the same for a fill at {@code position}. A split that converted the fill on its arrival also converts its amendments,
     * unless version 2 may have rejected one, which an adjustment has then replaced.
     */
    public void rejectIfFillSuperseded(int instrumentId, long position, int epochDay) {
        List<BookedAction<Split>> splits = getActions().getSplitsAfter(instrumentId, epochDay);
        if (!splits.isEmpty()
                && hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS)
                && position > catalogs.getLog().getVersion3Position()) {
            splits =
                    splits.stream().filter(split -> split.position() > position).toList();
        }
        rejectIfSuperseded(instrumentId, position, splits);
    }

    private void rejectIfSuperseded(int instrumentId, long position, List<BookedAction<Split>> splits) {
        Reason reason = Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY;
        RejectionException.rejectIf(catalogs.getReference().getVersion1ActionPosition(instrumentId) > position, reason);
        RejectionException.rejectIfAny(splits, reason);
        for (BookedAction<Expiry> expiry : getActions().getExpiries(instrumentId)) {
            if (expiry.position() > position) {
                throw new RejectionException(reason, expiry.position());
            }
        }
    }
}
