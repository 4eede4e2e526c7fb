package io.ruthven.state.booking;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ClosedDates;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.position.PositionStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The entry point for everything that changes positions, and for the reference data that bookings are checked against. */
public final class Ledger {
    private final BookingContext context;
    private final Catalogs catalogs;
    private final FillFastPath fastPath;
    private final ChainPreloader preloader;
    private final PositionStore positions;

    /** Set by a worker, which {@link #planAhead} has started. */
    private volatile @Nullable CorporateActionPlan preparedPlan;

    /** Builds the primitive tables from {@code catalogs} and {@code positions}, in time linear in their size. */
    public Ledger(
            Catalogs catalogs,
            FillHistory history,
            HistoryRecorder recorder,
            PositionStore positions,
            List<SourceStatistics> statistics) {
        Genesis genesis = catalogs.getLog().getGenesis();
        long hashSeed = genesis == null ? 0 : genesis.hashSeed();
        OverflowGuard book = new OverflowGuard(positions, hashSeed);
        catalogs.getReference().getAccounts().forEach(book::defineAccount);
        catalogs.getReference().getInstruments().forEach(book.getInstruments()::defineInstrument);
        book.recomputeBounds();
        PendingFilter pendingFilter = new PendingFilter(history);
        catalogs.getPending().getAll().forEach(pending -> pendingFilter.addAmendment(pending.amendment()));
        this.catalogs = catalogs;
        this.positions = positions;
        this.context = new BookingContext(
                catalogs, history, recorder, book, new SourceCounters(statistics, hashSeed), pendingFilter);
        this.fastPath = new FillFastPath(context);
        this.preloader = new ChainPreloader(recorder);
    }

    /**
     * Gives each repeat in a resolved batch its early result. The future completes on the sequencer, perhaps at once,
     * after the last. It fails if a lookup did, which leaves that command to apply. Includes {@link #preloadChains}.
     */
    public CompletableFuture<Void> findDuplicates(PreparedBatch batch) {
        CompletableFuture<Void> repeats = DuplicateDetector.findDuplicates(context, batch);
        return batch.hasOnlyFills() ? repeats : CompletableFuture.allOf(repeats, preloadChains(batch));
    }

    /** Starts the disk reads that the amendments of a parsed batch need. The future completes on the sequencer. */
    public CompletableFuture<Void> preloadChains(PreparedBatch batch) {
        return preloader.preloadChains(batch);
    }

    /** Loads the memory that {@link #applySpan} and {@link #tryApplyFills} need for a resolved batch. */
    public void prefetchBatch(PreparedBatch batch) {
        fastPath.prefetchBatch(batch);
    }

    /**
     * Applies the batch-eligible commands of a resolved batch from {@code startIndex} on, as far as they certainly succeed, and
     * advances the log position. Returns their number.
     */
    public int applySpan(PreparedBatch batch, int startIndex) {
        return fastPath.applySpan(batch, startIndex);
    }

    /** Applies the command at {@code index} of a resolved batch if it has only fills and certainly succeeds. */
    public boolean tryApplyFills(PreparedBatch batch, int index) {
        return fastPath.tryApplyCommand(batch, index);
    }

    /**
     * Computes the effect of {@code action} on the shards and {@code workers}. If it is the next command and the future
     * has completed, applying it takes the sequencer little time however many rows it changes. Changes no result.
     */
    public CompletableFuture<Void> planAhead(CorporateAction action, Executor workers) {
        if (!catalogs.getReference().hasInstrument(action.instrumentId())) {
            return CompletableFuture.allOf();
        }
        long position = catalogs.getLog().getPosition() + 1;
        InstrumentUnits units = context.requireInstrument(action.instrumentId());
        return positions
                .readInstrumentRows(action.instrumentId())
                .thenAcceptAsync(
                        rows -> preparedPlan = new CorporateActionPlan(action, position, units, rows), workers);
    }

    /** Decides, applies and records a booking or a group. */
    public Result applyBookings(Command command, String principal) {
        List<? extends Booking> bookings = IdentityCheck.getBookings(command);
        List<Optional<HistoryEntry>> originals = new ArrayList<>();
        for (Booking booking : bookings) {
            originals.add(Optional.ofNullable(context.recorder().findBooking(booking.id())));
        }
        Result result = IdentityCheck.findResult(bookings, originals, catalogs.getClosedDates());
        if (result == null) {
            result = applyNewBookings(bookings, principal);
        }
        if (result.status() != Status.APPLIED) {
            context.recorder().recordCommand(command, result, principal);
        }
        return result;
    }

    /** Returns false, and changes nothing, if the new definition would reinterpret rows or pending corrections. */
    public boolean putInstrument(Instrument instrument) {
        Instrument previous = catalogs.getReference().findInstrument(instrument.id());
        if (previous != null && !previous.hasSameUnits(instrument) && isInUse(instrument.id())) {
            return false;
        }
        catalogs.getReference().putInstrument(instrument);
        context.book().getInstruments().defineInstrument(instrument);
        return true;
    }

    public void putAccount(Account account) {
        catalogs.getReference().putAccount(account);
        context.book().defineAccount(account);
    }

    /** Returns false if no amendment with this identity is pending. The identity stays reserved. */
    public boolean dismissPending(FillId amendmentId) {
        PendingAmendment pending = catalogs.getPending().findAmendment(amendmentId);
        if (pending == null) {
            return false;
        }
        catalogs.setPending(catalogs.getPending().withoutAmendment(pending.amendment()));
        context.pendingFilter().removeAmendment(pending.amendment());
        return true;
    }

    public void closeDates(ClosedDates closedDates) {
        catalogs.setClosedDates(closedDates);
        context.counters().removeDatesBefore(closedDates.firstOpenEpochDay());
        context.history().closeDatesBefore(closedDates.firstOpenEpochDay());
    }

    public List<SourceStatistics> getSourceStatistics() {
        return context.counters().getStatistics();
    }

    /** Repeats the effect of a recorded fill without allocation. Returns false if it needs {@link #replayBooking}. */
    boolean tryReplayFill(FillList fills, int index, long position, long timestampMicros) {
        return fastPath.tryReplayFill(fills, index, position, timestampMicros);
    }

    /** Repeats the effect that an applied booking had on positions and statistics. */
    public void replayBooking(Booking booking, HistoryEntry entry) {
        for (RowChange change : entry.changes()) {
            context.book().addDelta(context.convertToDelta(change, booking));
        }
        if (!entry.continuation()) {
            context.counters().countBooking(booking, entry.position(), entry.timestampMicros());
        }
    }

    OverflowGuard getBook() {
        return context.book();
    }

    private Result applyNewBookings(List<? extends Booking> bookings, String principal) {
        try {
            return bookings.get(0) instanceof CorporateAction action
                    ? takePlan(action).commit(context, principal)
                    : stageBookings(bookings).commit(principal);
        } catch (RejectionException e) {
            return Result.ofRejected(e.getReason());
        }
    }

    private Transaction stageBookings(List<? extends Booking> bookings) {
        Transaction transaction = new Transaction(context);
        Set<FillId> ids = new HashSet<>();
        for (Booking booking : bookings) {
            RejectionException.rejectIf(bookings.size() > 1 && !ids.add(booking.id()), Reason.REPEATED_GROUP_MEMBER);
            transaction.stageBooking(booking);
        }
        return transaction;
    }

    private CorporateActionPlan takePlan(CorporateAction action) {
        CorporateActionPlan plan = preparedPlan;
        preparedPlan = null;
        long position = catalogs.getLog().getPosition();
        if (plan != null && plan.isFor(action, position)) {
            return plan;
        }
        InstrumentUnits units = context.requireInstrument(action.instrumentId());
        return new CorporateActionPlan(action, position, units, positions.findInstrumentRows(action.instrumentId()));
    }

    private boolean isInUse(int instrumentId) {
        return context.book().hasRows(instrumentId)
                || catalogs.getPending().getAll().stream()
                        .anyMatch(pending -> pending.amendment() instanceof Correction correction
                                && correction.execution().instrumentId() == instrumentId);
    }
}
