package io.ruthven.state.booking.trade;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.ChainLink;
import io.ruthven.state.booking.context.ChainUpdateReader;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.booking.context.IdentityCheck;
import io.ruthven.state.booking.context.RecentFills;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.ChainUpdate;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.KeyProber;
import io.ruthven.state.history.PreloadedRecords;
import io.ruthven.state.prepare.PreparedAmendment;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.PreparedBooking;
import io.ruthven.state.prepare.PreparedOpening;
import io.ruthven.state.prepare.ReferenceView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the records that one batch's amendments, reversals and logged retries will need, so that apply does not block for the disk. */
public final class ChainPreloader {
    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.allOf();

    /** The reads of one task are serial, and each task costs the sequencer two hand-offs. */
    private static final int LOOKUPS_PER_TASK = 8;

    private final BookingContext context;
    private final HistoryRecorder recorder;
    private final PreloadedRecords records = new PreloadedRecords();
    private final List<PreparedAmendment> unreadAmendments = new ArrayList<>();
    private final Set<FillId> scannedRootIds = new HashSet<>();
    private final Map<Long, CompletableFuture<Map<FillId, ChainUpdate>>> scansByPosition = new HashMap<>();

    ChainPreloader(BookingContext context) {
        this.context = context;
        this.recorder = context.recorder();
    }

    /** Leaves the records with the resolved {@code batch}. The future completes on the sequencer, perhaps at once. */
    public static CompletableFuture<Void> preloadChains(BookingContext context, PreparedBatch batch) {
        HistoryRecorder recorder = context.recorder();
        int firstRetryIndex = findPossibleRetry(context, batch, 0);
        if (batch.hasOnlyFills() && firstRetryIndex == batch.getCommandCount()) {
            return COMPLETED;
        }
        ChainPreloader preloader = new ChainPreloader(context);
        batch.setPreloadedRecords(preloader.records);
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int index = 0; index < batch.getCommandCount(); index++) {
            if (!batch.hasOnlyFills(index)
                    && !batch.hasEarlyResult(index)
                    && !preloader.tryPreloadPrepared(batch.findBooking(index))) {
                if (batch.getCommand(index) instanceof Group group && group.aliasCheck() != null) {
                    preloader.preloadAliases(group.members().get(0), group.aliasCheck(), reads);
                }
                for (Booking booking : IdentityCheck.getBookings(batch.getCommand(index))) {
                    if (booking instanceof Amendment amendment) {
                        recorder.prefetchKeys(amendment);
                        reads.add(preloader.preloadChain(amendment.originalId(), true));
                    } else if (booking instanceof Reversal reversal) {
                        reads.add(preloader.preloadChain(reversal.originalId()));
                    }
                }
            }
        }
        preloader.readOriginals(reads);
        for (int index = firstRetryIndex;
                index < batch.getCommandCount();
                index = findPossibleRetry(context, batch, index + 1)) {
            IdentityCheck.getBookings(batch.getCommand(index))
                    .forEach(booking -> reads.add(preloader.preloadChain(booking.id())));
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    /** Gives the general rules the original that was read for {@code amendment}, whose effects the fast path has declined. */
    public static void retainOriginal(BookingContext context, PreparedAmendment amendment) {
        PreparedAmendment.Original original = amendment.getOriginal();
        FillId originalId = amendment.getAmendment().originalId();
        if (original != null && !context.isClosed(originalId)) {
            context.recorder().addPreloadedBooking(originalId, original.record());
        }
    }

    /** Returns the first command from {@code startIndex} on whose own identity apply may have to read, or else the command count. */
    private static int findPossibleRetry(BookingContext context, PreparedBatch batch, int startIndex) {
        int index = batch.findSingleApplyCommand(startIndex);
        while (index < batch.getCommandCount() && (batch.hasEarlyResult(index) || !mayBeOld(context, batch, index))) {
            index = batch.findSingleApplyCommand(index + 1);
        }
        return index;
    }

    private static boolean mayBeOld(BookingContext context, PreparedBatch batch, int commandIndex) {
        for (int index = batch.getFirstFill(commandIndex); index < batch.getFirstFill(commandIndex + 1); index++) {
            if (batch.getFills().mayBeOld(index)
                    && context.recorder().getRecentFills().findPosition(batch, index) == RecentFills.NO_POSITION) {
                return true;
            }
        }
        return !batch.hasOnlyFills(commandIndex) && !context.isNewBooking(batch, commandIndex);
    }

    /** Returns true if {@code booking} seems to need no record but an original, which it has or {@link #readOriginals} reads. */
    private boolean tryPreloadPrepared(@Nullable PreparedBooking booking) {
        if (booking instanceof PreparedOpening) {
            return true;
        }
        if (!(booking instanceof PreparedAmendment amendment) || !context.isFirstAmendment(amendment)) {
            return false;
        }
        if (amendment.getOriginal() == null && context.history().mayContain(amendment.getOriginalHash())) {
            loadOriginal(amendment);
        }
        return amendment.getOriginal() == null || hasEffects(amendment);
    }

    /** Planning an original that has applied since the batch was resolved costs less than waking a reader. */
    private void loadOriginal(PreparedAmendment amendment) {
        byte[] key = amendment.getAmendment().originalId().toBytes();
        HistoryRecord cached = context.history().findCached(amendment.getOriginalHash(), key, 0, key.length);
        if (cached == null) {
            unreadAmendments.add(amendment);
        } else {
            amendment.planEffects(cached, new StatelessRules(), context.book().getReference());
        }
    }

    /** Has reader threads find and plan {@link #unreadAmendments}, and adds their tasks to {@code reads}. */
    private void readOriginals(List<CompletableFuture<?>> reads) {
        FillHistory history = context.history();
        ReferenceView reference = context.book().getReference();
        // The sequencer is between two commands.
        long maxPosition = context.getPosition();
        for (int start = 0; start < unreadAmendments.size(); start += LOOKUPS_PER_TASK) {
            List<PreparedAmendment> amendments = List.copyOf(
                    unreadAmendments.subList(start, Math.min(start + LOOKUPS_PER_TASK, unreadAmendments.size())));
            reads.add(history.submitRead(() -> {
                        KeyProber prober = history.createProber();
                        StatelessRules planner = new StatelessRules();
                        amendments.forEach(
                                amendment -> amendment.loadOriginal(prober, maxPosition, 1, planner, reference));
                        return amendments.stream()
                                .filter(amendment -> !hasEffects(amendment))
                                .toList();
                    })
                    .thenCompose(this::preloadDeclined));
        }
    }

    private CompletableFuture<Void> preloadDeclined(List<PreparedAmendment> amendments) {
        return amendments.isEmpty()
                ? COMPLETED
                : CompletableFuture.allOf(amendments.stream()
                        .map(amendment -> preloadChain(amendment.getAmendment().originalId(), true))
                        .toArray(CompletableFuture<?>[]::new));
    }

    private static boolean hasEffects(PreparedAmendment amendment) {
        PreparedAmendment.Original original = amendment.getOriginal();
        return original != null && original.effects() != null;
    }

    PreloadedRecords getRecords() {
        return records;
    }

    /** A booking without a link is the root of its chain. The only revision of a back-office booking is its reversal. */
    CompletableFuture<Void> preloadChain(FillId id) {
        return preloadChain(id, false);
    }

    private CompletableFuture<Void> preloadChain(FillId id, boolean isAmended) {
        return preloadRecord(id, PreloadedRecords.BOOKING_REVISION).thenCompose(booking -> {
            if (booking.isEmpty()) {
                return COMPLETED;
            }
            return RecordDecoder.isFill(booking.get())
                    ? preloadRevisions(id, 0, 1, isAmended)
                    : preloadRoot(id, isAmended);
        });
    }

    /** Adds the reads of {@link AliasRules} to {@code reads}. A fill normally has none. */
    private void preloadAliases(Booking booking, AliasCheck check, List<CompletableFuture<?>> reads) {
        FillId id = AliasCheck.getAliasedId(booking);
        List<FillId> aliases = check.listAliases(id);
        if (recorder.mayBeBooked(booking.id())) {
            preloadOrders(booking.id(), reads);
        }
        if (booking instanceof Amendment || aliases.stream().anyMatch(recorder::mayBeBooked)) {
            preloadOrders(id, reads);
            for (FillId alias : aliases) {
                reads.add(preloadChain(alias));
                reads.add(preloadRecord(alias, AliasRules.ORDER_REVISION));
            }
        }
    }

    private void preloadOrders(FillId id, List<CompletableFuture<?>> reads) {
        reads.add(preloadRecord(id, AliasRules.ORDER_REVISION));
        reads.add(preloadRecord(id, AliasRules.CONFLICT_REVISION));
    }

    private CompletableFuture<Void> preloadRoot(FillId id, boolean isAmended) {
        return preloadRecord(id, ChainLink.REVISION)
                .thenCompose(link -> link.isPresent()
                        ? preloadChain(
                                ChainLink.decode(RecordDecoder.openChainValue(link.get()))
                                        .rootId(),
                                isAmended)
                        : preloadRevisions(id, 0, 1, false));
    }

    /** Visits the revisions that {@link ChainStore} visits in its search for the latest. */
    private CompletableFuture<Void> preloadRevisions(FillId rootId, int revision, int step, boolean isAmended) {
        if (step == 0) {
            return isAmended ? preloadRecordedSteps(rootId, revision) : COMPLETED;
        }
        return preloadRecord(rootId, revision + step)
                .thenCompose(state -> state.isPresent()
                        ? preloadRevisions(rootId, revision + step, step * 2, isAmended)
                        : preloadRevisions(rootId, revision, step / 2, isAmended));
    }

    /** Does the scans of {@link RecordedSteps}, if {@code lastRevision} precedes the active version 3. */
    private CompletableFuture<Void> preloadRecordedSteps(FillId rootId, int lastRevision) {
        HistoryRecord last = records.findRecord(rootId, lastRevision);
        if (last == null
                || last.getPosition() >= context.catalogs().getLog().getVersion3Position()
                || !RecordedSteps.needsSteps(
                        context,
                        rootId,
                        Chain.State.decode(RecordDecoder.openChainValue(last)).cancelled())
                || !scannedRootIds.add(rootId)) {
            return COMPLETED;
        }
        return CompletableFuture.allOf(IntStream.rangeClosed(1, lastRevision)
                .mapToObj(revision -> preloadRecord(rootId, revision)
                        .thenCompose(state -> state.isPresent()
                                ? preloadUpdate(rootId, state.get().getPosition())
                                : COMPLETED))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> preloadUpdate(FillId rootId, long position) {
        return scansByPosition
                .computeIfAbsent(position, key -> context.history().submitRead(() -> tryReadPosition(position)))
                .thenAccept(updates -> Optional.ofNullable(updates.get(rootId)).ifPresent(records::addUpdate));
    }

    /** Runs on a worker. The date may have closed and lost its files meanwhile. If it has not, apply repeats the read. */
    private Map<FillId, ChainUpdate> tryReadPosition(long position) {
        try {
            return ChainUpdateReader.readPosition(context.history(), position);
        } catch (RuntimeException e) {
            return Map.of();
        }
    }

    private CompletableFuture<Optional<HistoryRecord>> preloadRecord(FillId id, int revision) {
        return recorder.findRecordAsync(id, revision).thenApply(found -> {
            found.ifPresent(record -> records.addRecord(id, revision, record));
            return found;
        });
    }
}
