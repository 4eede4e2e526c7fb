package io.ruthven.state.booking.trade;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.IdentityCheck;
import io.ruthven.state.booking.context.RecentFills;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the retries of applied bookings in one batch before it enters the log, without blocking for the disk. Applied
 * state is committed, so only their reasons can change. Every other command is logged, and apply checks its identity again.
 */
public final class DuplicateDetector {
    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.allOf();

    private final BookingContext context;
    private final FillHistory history;
    private final PreparedBatch batch;
    private final List<CompletableFuture<Void>> lookups = new ArrayList<>();

    /** Consecutive fills that wait for the same read share one callback, which keeps them in order. */
    private List<Integer> lastReadCommands = List.of();

    private @Nullable CompletableFuture<?> lastRead;

    private DuplicateDetector(BookingContext context, PreparedBatch batch) {
        this.context = context;
        this.history = context.history();
        this.batch = batch;
    }

    /** Implements {@link Ledger#findDuplicates}. Allocates nothing if every command has only new fills. */
    public static CompletableFuture<Void> findDuplicates(BookingContext context, PreparedBatch batch) {
        if (!batch.areRepeatsMarked()) {
            context.prefetchKeys(batch);
        }
        DuplicateDetector finder = null;
        int index = findPossibleRepeat(context, batch, 0);
        while (index < batch.getCommandCount()) {
            // A forbidden command has its result already, and so never learns whether its identity is booked.
            if (!batch.hasEarlyResult(index)
                    && !tryAnswerCopy(context, batch, index)
                    && mayRepeat(context, batch, index)) {
                finder = finder == null ? new DuplicateDetector(context, batch) : finder;
                finder.startLookup(index);
            }
            index = findPossibleRepeat(context, batch, index + 1);
        }
        return finder == null ? COMPLETED : finder.joinLookups();
    }

    private static int findPossibleRepeat(BookingContext context, PreparedBatch batch, int startIndex) {
        return batch.areRepeatsMarked()
                ? batch.findSingleApplyCommand(startIndex)
                : startIndex + context.countUnbookedFills(batch, startIndex);
    }

    private static boolean tryAnswerCopy(BookingContext context, PreparedBatch batch, int commandIndex) {
        long position = context.findRecentOriginal(batch, commandIndex);
        if (position != RecentFills.NO_POSITION) {
            batch.setEarlyDuplicate(commandIndex, position);
        }
        return position != RecentFills.NO_POSITION;
    }

    private static boolean mayRepeat(BookingContext context, PreparedBatch batch, int commandIndex) {
        for (int index = batch.getFirstFill(commandIndex); index < batch.getFirstFill(commandIndex + 1); index++) {
            if (context.mayBeBooked(batch, index)) {
                return true;
            }
        }
        return !batch.hasOnlyFills(commandIndex) && !context.isNewBooking(batch, commandIndex);
    }

    private void startLookup(int commandIndex) {
        int fillIndex = batch.getFirstFill(commandIndex);
        if (!batch.isSingleFill(commandIndex)) {
            addLookup(resolveCommand(commandIndex));
            return;
        }
        CompletableFuture<?> read = history.loadIntoCache(batch.getFills().getHash(fillIndex));
        if (read.isDone()) {
            addLookup(resolveFill(commandIndex));
            return;
        }
        if (read != lastRead) {
            List<Integer> commandIndexes = new ArrayList<>();
            lastRead = read;
            lastReadCommands = commandIndexes;
            addLookup(read.thenCompose(unused -> resolveFills(commandIndexes)));
        }
        lastReadCommands.add(commandIndex);
    }

    private void addLookup(CompletableFuture<Void> lookup) {
        if (lookup != COMPLETED) {
            lookups.add(lookup);
        }
    }

    private CompletableFuture<Void> joinLookups() {
        return lookups.isEmpty() ? COMPLETED : CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> resolveFills(List<Integer> commandIndexes) {
        DuplicateDetector continuation = new DuplicateDetector(context, batch);
        commandIndexes.forEach(commandIndex -> continuation.addLookup(resolveFill(commandIndex)));
        return continuation.joinLookups();
    }

    /** A retry normally has the bytes of its original, so neither is decoded. */
    private CompletableFuture<Void> resolveFill(int commandIndex) {
        FillList fills = batch.getFills();
        int index = batch.getFirstFill(commandIndex);
        HistoryRecord original = history.findCached(
                fills.getHash(index), batch.getBuffer(), fills.getKeyOffset(index), fills.getKeyLength(index));
        if (original == null
                || !original.startsWith(batch.getBuffer(), fills.getKeyOffset(index), fills.getBodyLength(index))) {
            return resolveCommand(commandIndex);
        }
        long position = original.getPosition();
        if (context.hasFeature(Feature.DUPLICATE_REASONS)
                && context.recorder()
                        .mayBeAmended(batch.getBuffer(), fills.getKeyOffset(index), fills.getKeyLength(index))) {
            return resolveCommand(commandIndex);
        }
        context.recordDuplicate(position);
        batch.setEarlyDuplicate(commandIndex, position);
        return COMPLETED;
    }

    private CompletableFuture<Void> resolveCommand(int commandIndex) {
        List<? extends Booking> bookings = IdentityCheck.getBookings(batch.getCommand(commandIndex));
        if (bookings.isEmpty()) {
            return COMPLETED;
        }
        List<CompletableFuture<Optional<HistoryRecord>>> records = new ArrayList<>();
        for (Booking booking : bookings) {
            records.add(context.recorder().findBookingAsync(booking.id()));
        }
        return CompletableFuture.allOf(records.toArray(CompletableFuture<?>[]::new))
                .thenCompose(unused -> {
                    List<Optional<HistoryEntry>> originals = new ArrayList<>();
                    for (int index = 0; index < bookings.size(); index++) {
                        originals.add(records.get(index).join().map(RecordDecoder::decodeBooking));
                    }
                    Result result = IdentityCheck.findResult(
                            bookings, originals, context.catalogs().getClosedDates());
                    return result == null ? COMPLETED : resolveRepeat(commandIndex, bookings, result);
                });
    }

    /** Another execution with a booked identity is logged, because its conflict affects later cancels. */
    private CompletableFuture<Void> resolveRepeat(int commandIndex, List<? extends Booking> bookings, Result result) {
        AliasRules aliasRules = AliasRules.fromCommand(context.recorder(), batch.getCommand(commandIndex));
        if (aliasRules == null || result.reason() == Reason.DATE_CLOSED) {
            return setResult(commandIndex, bookings, result);
        }
        return context.recorder()
                .findRecordAsync(bookings.get(0).id(), AliasRules.ORDER_REVISION)
                .thenCompose(order ->
                        order.isPresent() && aliasRules.isOtherExecution(RecordDecoder.openChainValue(order.get()))
                                ? COMPLETED
                                : setResult(commandIndex, bookings, result));
    }

    private CompletableFuture<Void> setResult(int commandIndex, List<? extends Booking> bookings, Result result) {
        if (result.status() != Status.DUPLICATE || !context.hasFeature(Feature.DUPLICATE_REASONS)) {
            batch.setEarlyResult(commandIndex, result);
            return COMPLETED;
        }
        ChainPreloader preloader = new ChainPreloader(context);
        return CompletableFuture.allOf(bookings.stream()
                        .map(booking -> preloader.preloadChain(booking.id()))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    context.recorder().setPreloadedRecords(preloader.getRecords());
                    Result explained = TradeRules.explainDuplicate(context, bookings, result.position());
                    if (explained.reason() == Reason.NONE && bookings.stream().allMatch(this::isUnamendedFill)) {
                        batch.setEarlyDuplicate(commandIndex, explained.position());
                    } else {
                        batch.setEarlyResult(commandIndex, explained);
                    }
                });
    }

    private boolean isUnamendedFill(Booking booking) {
        byte[] key = booking.id().toBytes();
        return booking instanceof Fill && !context.recorder().mayBeAmended(key, 0, key.length);
    }
}
