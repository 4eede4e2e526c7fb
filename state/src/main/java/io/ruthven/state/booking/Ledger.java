package io.ruthven.state.booking;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.booking.action.ActionRules;
import io.ruthven.state.booking.action.StagingRules;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.FillAttribution;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.booking.context.IdentityCheck;
import io.ruthven.state.booking.context.MissingRowException;
import io.ruthven.state.booking.context.OverflowGuard;
import io.ruthven.state.booking.context.PendingFilter;
import io.ruthven.state.booking.context.RecentFills;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.RemoteRows;
import io.ruthven.state.booking.context.SourceCounters;
import io.ruthven.state.booking.fastpath.AmendmentFastPath;
import io.ruthven.state.booking.fastpath.FillFastPath;
import io.ruthven.state.booking.fastpath.OpeningFastPath;
import io.ruthven.state.booking.staging.PlanFactory;
import io.ruthven.state.booking.trade.AliasRules;
import io.ruthven.state.booking.trade.AttemptOrder;
import io.ruthven.state.booking.trade.ChainPreloader;
import io.ruthven.state.booking.trade.DuplicateDetector;
import io.ruthven.state.booking.trade.StatelessRules;
import io.ruthven.state.booking.trade.TradeRules;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ClosedDates;
import io.ruthven.state.catalog.PendingAmendments;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.PreloadedRecords;
import io.ruthven.state.legacy.TradeDateRepair;
import io.ruthven.state.legacy.Version2Units;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.PreparedAmendment;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.PreparedBooking;
import io.ruthven.state.prepare.PreparedOpening;
import io.ruthven.state.prepare.PreparedOpeningBatch;
import io.ruthven.state.prepare.ReferenceView;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The entry point for everything that changes positions, and for the reference data that bookings are checked against. */
public final class Ledger {
    private final BookingContext context;
    private final Catalogs catalogs;
    private final FillFastPath fastPath;
    private final AmendmentFastPath amendmentFastPath;
    private final OpeningFastPath openingFastPath;
    private final ActionRules actions;
    private final Version2Units version2Units;
    private final TradeDateRepair tradeDateRepair;

    /** Builds the primitive tables from {@code catalogs} and {@code positions}, in time linear in their size. */
    public Ledger(
            Catalogs catalogs,
            FillHistory history,
            HistoryRecorder recorder,
            PositionStore positions,
            List<SourceStatistics> statistics) {
        Genesis genesis = catalogs.getLog().getGenesis();
        long hashSeed = genesis == null ? 0 : genesis.hashSeed();
        OverflowGuard book = new OverflowGuard(positions, catalogs, hashSeed);
        book.restoreTables(catalogs.getReference(), !catalogs.getLog().hasFeature(Feature.ROW_DIGESTS));
        raiseSplitBoundaries(book, catalogs);
        PendingFilter pendingFilter = new PendingFilter(history);
        catalogs.getPending().getAll().stream()
                .map(pending -> pending.amendment().originalId())
                .distinct()
                .forEach(pendingFilter::addOriginal);
        this.catalogs = catalogs;

        this.context = new BookingContext(
                catalogs,
                history,
                recorder,
                new FillAttribution(catalogs),
                positions,
                book,
                new SourceCounters(statistics, hashSeed),
                pendingFilter);
        this.actions = new ActionRules(context);
        this.version2Units = new Version2Units(context);
        this.tradeDateRepair = new TradeDateRepair(context);
        this.fastPath = new FillFastPath(context);
        this.amendmentFastPath = new AmendmentFastPath(context, new StatelessRules());
        this.openingFastPath = new OpeningFastPath(context);
    }

    /**
     * Gives each repeat in a resolved batch its early result. The future completes on the sequencer, perhaps at once,
     * after the last. It fails if a lookup did, which leaves that command to apply. Includes {@link #preloadChains}
     * and {@link #rejectAmbiguousDefinitions}.
     */
    public CompletableFuture<Void> findDuplicates(PreparedBatch batch) {
        rejectAmbiguousDefinitions(batch);
        batch.prefetchBookingKeys();
        CompletableFuture<Void> repeats = DuplicateDetector.findDuplicates(context, batch);
        return batch.hasOnlyFills()
                ? repeats
                : CompletableFuture.allOf(repeats, ChainPreloader.preloadChains(context, batch));
    }

    /** Starts the disk reads that the amendments and reversals of a parsed batch need. The future completes on the sequencer. */
    public CompletableFuture<Void> preloadChains(PreparedBatch batch) {
        batch.prefetchBookingKeys();
        return ChainPreloader.preloadChains(context, batch);
    }

    /** Returns the number of pending amendments that wait for the trades of a resolved batch, up to {@code maxCount}. */
    public int countWaitingAmendments(PreparedBatch batch, int maxCount) {
        return context.countWaitingAmendments(batch, maxCount);
    }

    /** Prepares {@link #applySpan} and {@link #tryApplyFills} for a resolved batch, and loads the memory that they need. */
    public void beginBatch(PreparedBatch batch, String principal) {
        context.attribution().setPrincipal(principal);
        PreloadedRecords records = batch.getPreloadedRecords();
        if (records != null) {
            records.removeDatesBefore(catalogs.getClosedDates().firstOpenEpochDay());
        }
        context.recorder().setPreloadedRecords(records);
        fastPath.prefetchBatch(batch);
        batch.prefetchBookings();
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

    /** Applies the command at {@code index} of a resolved batch if it is an opening position or a first amendment, and certainly succeeds. */
    public boolean tryApplyPrepared(PreparedBatch batch, int index, String principal) {
        PreparedBooking booking = batch.findBooking(index);
        if (booking instanceof PreparedOpening opening) {
            return openingFastPath.tryApplyOpening(opening, principal);
        }
        if (booking instanceof PreparedOpeningBatch openings) {
            return openingFastPath.tryApplyBatch(openings, principal);
        }
        if (!(booking instanceof PreparedAmendment amendment)) {
            return false;
        }
        if (amendmentFastPath.tryApplyAmendment(amendment, principal)) {
            return true;
        }
        ChainPreloader.retainOriginal(context, amendment);
        return false;
    }

    /** Does {@link #applyBookings} for the command at {@code index} if it is known to be a copy of a recent fill. */
    public boolean tryApplyCopy(PreparedBatch batch, int index, String principal) {
        long position = context.findRecentOriginal(batch, index);
        if (position == RecentFills.NO_POSITION) {
            return false;
        }
        batch.setDuplicate(index, position);
        context.recorder().recordEncodedFill(batch, batch.getFirstFill(index), Result.ofDuplicate(position), principal);
        return true;
    }

    /**
     * Computes an action or a reversal on the shards and {@code workers}. If it is the next command and the future
     * has completed, applying it takes the sequencer little time however many rows it changes. Changes no result.
     */
    public CompletableFuture<Void> planAhead(BackOfficeBooking booking, Executor workers) {
        return actions.planAhead(booking, workers);
    }

    public StagingRules getStaging() {
        return actions.getStaging();
    }

    public PlanFactory createPlanFactory() {
        return new PlanFactory(context, actions);
    }

    /** Does {@link OverflowGuard#dropLocalRows}. */
    public void dropLocalRows(ShardCatalog shards, int minOpeningEpochDay) {
        context.book().dropLocalRows(shards, minOpeningEpochDay);
        raiseSplitBoundaries(context.book(), catalogs);
    }

    /** Does {@link OverflowGuard#getMaxOpeningEpochDay}. */
    public int getMaxOpeningEpochDay() {
        return context.book().getMaxOpeningEpochDay();
    }

    /** Derives the state that version 1 did not keep. Its rows count as changed on the latest date with a booking. */
    public void activateVersion2() {
        NavigableMap<Integer, Long> firstPositions = context.counters().getFirstPositions();
        context.positions().setLastTradeDates(firstPositions.isEmpty() ? 0 : firstPositions.lastKey());
        actions.importVersion1Actions();
    }

    /** Follows {@link #activateVersion2}, directly or in a later upgrade. */
    public void activateVersion3() {
        actions.importVersion1Bookings();
    }

    /** Follows {@link #activateVersion3} and its record. A replay repeats the recorded changes instead. */
    public void repairTradeDates(Result result, String principal) {
        tradeDateRepair.repairChains(result, principal);
    }

    /** Returns a task for a worker that scans the history for {@code command} of the next log entry, if that needs one. */
    public Optional<Runnable> createHistoryPreload(Command command) {
        if (command instanceof Genesis genesis
                && Feature.AMENDMENT_TIMELINES.isActiveIn(genesis.stateMachineVersion())
                && !context.hasFeature(Feature.AMENDMENT_TIMELINES)
                && catalogs.getLog().getGenesis() != null) {
            return Optional.of(tradeDateRepair.createPreload());
        }
        return command instanceof PutInstrument put && changesUnits(put.instrument())
                ? version2Units.createPreload(put.instrument())
                : Optional.empty();
    }

    /** Locks every instrument whose rows version 2 may have retired, because its checkpoints do not list them. */
    public void lockVersion2Units() {
        if (version2Units.mayHaveRetiredRows()) {
            for (Instrument instrument : catalogs.getReference().getInstruments()) {
                catalogs.getReference().lockUnits(instrument.id());
            }
        }
    }

    /** States by instrument ID what release 0.2.0 answered to a logged change of units, for a restored state. */
    public void setUnitChangeResults(Map<Integer, Status> results) {
        version2Units.setConfiguredResults(results);
    }

    /** Decides, applies and records a booking or a group. After a {@link MissingRowException}, discard the recorder's buffer. */
    public Result applyBookings(Command command, String principal) {
        if (catalogs.findShards() != null) {
            context.recorder().beginBuffering();
        }
        return decideBookings(command, principal);
    }

    private Result decideBookings(Command command, String principal) {
        List<? extends Booking> bookings = IdentityCheck.getBookings(command);
        List<Optional<HistoryEntry>> originals = new ArrayList<>();
        for (Booking booking : bookings) {
            originals.add(Optional.ofNullable(context.recorder().findBooking(booking.id())));
        }
        Result result = IdentityCheck.findResult(bookings, originals, catalogs.getClosedDates());
        AliasRules aliasRules = AliasRules.fromCommand(context.recorder(), command);
        if (result == null) {
            return aliasRules != null
                    ? applyAliasedGroup((Group) command, aliasRules, principal)
                    : applyNewBookings(command, bookings, principal);
        }
        if (aliasRules != null && result.reason() != Reason.DATE_CLOSED && aliasRules.isOtherExecution()) {
            aliasRules.recordConflict();
            return recordAmbiguousAlias(command, Status.CONFLICT, result.position(), principal);
        }
        if (result.status() == Status.DUPLICATE) {
            context.recordDuplicate(result.position());
            result = explainDuplicate(command, result.position());
        }
        context.recorder().recordCommand(command, result, principal);
        return result;
    }

    /** Returns the result, with its reason, of a retry of the bookings that applied at {@code originalPosition}. */
    public Result explainDuplicate(Command command, long originalPosition) {
        return context.hasFeature(Feature.DUPLICATE_REASONS)
                ? TradeRules.explainDuplicate(context, IdentityCheck.getBookings(command), originalPosition)
                : Result.ofDuplicate(originalPosition);
    }

    /** Rejects a retired ID, and a definition that would reinterpret rows or pending amendments. */
    public Result putInstrument(Instrument instrument) {
        if (catalogs.getReference().isRetired(instrument.id())) {
            return Result.ofRejected(Reason.INSTRUMENT_RETIRED);
        }
        if (changesUnits(instrument) && (isInUse(instrument.id()) || version2Units.wasRejected(instrument))) {
            return Result.ofRejected(Reason.INSTRUMENT_HAS_POSITIONS);
        }
        context.defineInstrument(instrument);
        return Result.ofApplied(context.getPosition());
    }

    /** Returns the definition after {@code update}, or throws {@link MissingRowException}. */
    public Account mergeAccount(UpdateAccount update) {
        return update.mergeInto(
                context.readsAccount(update)
                        ? context.book().readAccount(update.account().id())
                        : null);
    }

    /** Returns null while this replica holds the rows. */
    public @Nullable RemoteRows findRemoteRows() {
        return context.book().findRemoteRows();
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
        PendingAmendments remaining = catalogs.getPending().withoutAmendment(pending.amendment());
        context.pendingFilter().updateOriginal(pending.amendment().originalId(), catalogs.getPending(), remaining);
        catalogs.setPending(remaining);
        return true;
    }

    /** Closed dates from {@code firstUnarchivedDate} on keep their control totals. */
    public void closeDates(ClosedDates closedDates, LocalDate firstUnarchivedDate) {
        catalogs.setClosedDates(closedDates);
        context.recorder().setPreloadedRecords(null);
        context.counters().removeDatesBefore((int) firstUnarchivedDate.toEpochDay());
        context.history().closeDatesBefore(closedDates.firstOpenEpochDay());
    }

    public List<SourceStatistics> getSourceStatistics() {
        return context.counters().getStatistics();
    }

    public List<SourceStatistics> listSourceStatistics(int source) {
        return context.counters().listStatistics(source);
    }

    /** After a reset of log time, keeps a source's last fill from lying in the future, which would hide its silence. */
    public void limitSourceTimestamps(long maxMicros) {
        context.counters().limitTimestamps(maxMicros);
    }

    /** Repeats the effect of a recorded fill without allocation. Returns false if it must be decoded. */
    boolean tryReplayFill(FillList fills, int index, long position, long timestampMicros) {
        return fastPath.tryReplayFill(fills, index, position, timestampMicros);
    }

    /** Thread-safe. */
    public ReferenceView getReference() {
        return context.book().getReference();
    }

    BookingContext getContext() {
        return context;
    }

    private static void raiseSplitBoundaries(OverflowGuard book, Catalogs catalogs) {
        for (BookedAction<Split> split : catalogs.getReference().getActions().getAllSplits()) {
            book.raiseBoundaryDate(split.action().instrumentId(), split.getEpochDay());
        }
    }

    private Result applyAliasedGroup(Group group, AliasRules rules, String principal) {
        if (!catalogs.getLog().allowsAliases() || rules.contradictsRecipe(catalogs.getSources())) {
            context.recorder().recordCommand(group, Result.ofRejected(Reason.FORBIDDEN), principal);
            return Result.ofRejected(Reason.ID_RECIPE_DIFFERS);
        }
        HistoryEntry conflicting = rules.findConflictingEntry();
        AttemptOrder attempts = new AttemptOrder(context, group.members());
        if (conflicting == null) {
            rules.recordAttempt(attempts);
            return applyNewBookings(group, group.members(), principal);
        }
        Group repeated = rules.findRepeatedGroup(conflicting);
        if (repeated != null) {
            return decideBookings(repeated, principal);
        }
        rules.recordAttempt(attempts);
        rules.recordOrder();
        attempts.recordRejection();
        return recordAmbiguousAlias(group, Status.REJECTED, conflicting.position(), principal);
    }

    /** The history gets a reason that readers of release 0.2.0 can decode. */
    private Result recordAmbiguousAlias(Command group, Status status, long position, String principal) {
        context.recorder().recordCommand(group, new Result(status, position, Reason.CONTENTS_DIFFER), principal);
        return new Result(status, position, Reason.AMBIGUOUS_ALIAS);
    }

    private Result applyNewBookings(Command command, List<? extends Booking> bookings, String principal) {
        try {
            return Transaction.applyBookings(context, actions, bookings, principal);
        } catch (RejectionException e) {
            context.book().getRowReader().requireReadRows();
            context.recorder().recordCommand(command, e.getResult(), principal, EncodedChanges.of(e.getNamedRows()));
            return e.getResult();
        }
    }

    /**
     * Under version 2, a replica accepts new units for an instrument with only retired rows if and only if it has
     * restarted since. No replica can identify all such instruments, so no change of units may enter the log. That
     * includes an instrument that still has rows, because their retirement may already be logged.
     */
    private void rejectAmbiguousDefinitions(PreparedBatch batch) {
        if (batch.hasOnlyFills() || !version2Units.isActive()) {
            return;
        }
        for (int index = 0; index < batch.getCommandCount(); index++) {
            if (!batch.isSingleFill(index)
                    && !batch.hasEarlyResult(index)
                    && batch.getCommand(index) instanceof PutInstrument put
                    && changesUnits(put.instrument())
                    && (version2Units.mayHaveRetiredRows()
                            || isInUse(put.instrument().id()))) {
                batch.setEarlyResult(index, Result.ofRejected(Reason.INSTRUMENT_HAS_POSITIONS));
            }
        }
    }

    private boolean changesUnits(Instrument instrument) {
        Instrument previous = catalogs.getReference().findInstrument(instrument.id());
        return previous != null && !previous.hasSameUnits(instrument);
    }

    /** After a retirement, {@code hasRows} depends on whether the state was restored, so the lock decides. */
    private boolean isInUse(int instrumentId) {
        return catalogs.getReference().hasLockedUnits(instrumentId)
                || context.book().hasRows(instrumentId)
                || catalogs.getPending().namesInstrument(instrumentId);
    }
}
