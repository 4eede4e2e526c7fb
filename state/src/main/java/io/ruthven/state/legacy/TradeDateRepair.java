package io.ruthven.state.legacy;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.action.OpenHistory;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.StagedChanges;
import io.ruthven.state.booking.trade.Chain;
import io.ruthven.state.booking.trade.ChainStore;
import io.ruthven.state.booking.trade.ChainTimeline;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.ChainUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the changes of amendments that versions 1 and 2 recorded under the wrong trade date, when version 3 becomes
 * active. The changes that it adds to a row sum to zero, so only the positions by trade date change. The splits and expiries of those
 * versions used live amounts, which do not depend on the order of amendments, so their changes stay.
 */
public final class TradeDateRepair {
    private record Scan(long lastPosition, Map<FillId, List<ChainUpdate>> updatesByRootId) {}

    /** The net changes, by row key, that the trade date of {@code booking} lacks. */
    private record Difference(Trade booking, Map<Long, RowChange> changesByKey) {}

    private final BookingContext context;

    /** Set by a worker. */
    private volatile @Nullable Scan preloadedScan;

    public TradeDateRepair(BookingContext context) {
        this.context = context;
    }

    /** Returns a task that reads the history for an activation at the next position. It changes no result. */
    public Runnable createPreload() {
        Supplier<Scan> scanner = createScanner(context.getPosition());
        return () -> preloadedScan = scanner.get();
    }

    /** Runs at the position of the activation, whose {@code result} the recorded continuations have. */
    public void repairChains(Result result, String principal) {
        Scan scan = preloadedScan;
        preloadedScan = null;
        if (scan == null || scan.lastPosition() != context.getPosition() - 1) {
            scan = createScanner(context.getPosition() - 1).get();
        }
        scan.updatesByRootId().forEach((rootId, updates) -> {
            try {
                repairChain(rootId, updates, result, principal);
            } catch (RejectionException e) {
                // The rules would also reject an amendment with these changes, so the chain keeps its recorded dates.
            }
        });
    }

    private Supplier<Scan> createScanner(long lastPosition) {
        Catalogs catalogs = context.catalogs().copyWithoutClients();
        OpenHistory history = new OpenHistory(context, catalogs, lastPosition);
        return () -> new Scan(lastPosition, UnorderedChains.findUpdates(history, catalogs.getClosedDates()));
    }

    private void repairChain(FillId rootId, List<ChainUpdate> scannedUpdates, Result result, String principal) {
        ChainStore chains = new ChainStore(context.recorder());
        Chain chain = chains.getChain(rootId);
        List<ChainUpdate> updates = addRevisions(chain, scannedUpdates);
        ChainTimeline timeline = Objects.requireNonNull(chain.getTimeline(() -> readSteps(updates)));
        Map<Integer, Difference> differences = computeDifferences(timeline, updates);
        if (!blocksSplits(rootId.source(), differences.keySet())) {
            stageDifferences(chain, differences).commit(result, principal);
            chain.setTimeline(timeline);
            chains.recordChanges();
        }
    }

    /** A change extends the range of positions of its date, which a split with an earlier ex-date must scan. */
    private boolean blocksSplits(int source, Set<Integer> epochDays) {
        return epochDays.stream()
                .sorted()
                .skip(1)
                .map(epochDay -> context.counters().getStatistics(epochDay, source))
                .anyMatch(range -> OpenHistory.canScan(range.firstPosition(), range.lastPosition())
                        && !OpenHistory.canScan(range.firstPosition(), context.getPosition()));
    }

    /** Returns {@code scannedUpdates} and every other update that changed a row, in position order. */
    private List<ChainUpdate> addRevisions(Chain chain, List<ChainUpdate> scannedUpdates) {
        Map<Long, ChainUpdate> updates = new TreeMap<>();
        scannedUpdates.forEach(update -> updates.put(update.position(), update));
        for (int revision = 1; revision <= chain.getStoredRevision(); revision++) {
            updates.computeIfAbsent(
                    context.recorder().getChainPosition(chain.getRootId(), revision),
                    position -> context.recorder().readChainUpdate(chain.getRootId(), position));
        }
        return List.copyOf(updates.values());
    }

    private List<ChainTimeline.Step> readSteps(List<ChainUpdate> updates) {
        List<ChainTimeline.Step> steps = new ArrayList<>();
        for (ChainUpdate update : updates) {
            update.depthsById().forEach((id, depth) -> {
                context.rejectIfClosed(id);
                Amendment amendment =
                        (Amendment) Objects.requireNonNull(context.recorder().findBooking(id))
                                .command();
                steps.add(new ChainTimeline.Step(amendment, depth));
            });
        }
        return steps;
    }

    /** Returns by epoch day the changes that {@code timeline} implies, minus those of {@code updates}. */
    private Map<Integer, Difference> computeDifferences(ChainTimeline timeline, List<ChainUpdate> updates) {
        Map<Integer, Difference> differences = new TreeMap<>();
        for (ChainTimeline.Replacement replacement :
                new ChainTimeline(timeline.root(), List.of()).findReplacements(timeline)) {
            replacement
                    .evaluateChanges(context)
                    .forEach(change -> addChange(differences, replacement.booking(), change));
        }
        updates.stream()
                .flatMap(update -> update.entries().stream())
                .forEach(entry -> entry.changes()
                        .forEach(change -> addChange(differences, (Trade) entry.command(), change.negate())));
        differences
                .values()
                .forEach(difference -> difference
                        .changesByKey()
                        .values()
                        .removeIf(change ->
                                change.quantity().signum() == 0 && change.cash().signum() == 0));
        differences.values().removeIf(difference -> difference.changesByKey().isEmpty());
        return differences;
    }

    private StagedChanges stageDifferences(Chain chain, Map<Integer, Difference> differences) {
        StagedChanges staged = new StagedChanges(context);
        int unitsEpochDay = context.getOriginalEpochDay(chain.getRootId());
        for (Difference difference : differences.values()) {
            staged.addMovedChanges(
                    difference.booking(), List.copyOf(difference.changesByKey().values()), unitsEpochDay);
        }
        return staged;
    }

    private static void addChange(Map<Integer, Difference> differences, Trade booking, RowChange change) {
        differences
                .computeIfAbsent(booking.id().getEpochDay(), epochDay -> new Difference(booking, new TreeMap<>()))
                .changesByKey()
                .merge(
                        RowKey.pack(change.accountId(), change.instrumentId()),
                        change,
                        (sum, next) -> new RowChange(
                                sum.accountId(),
                                sum.instrumentId(),
                                sum.quantity().add(next.quantity()),
                                sum.cash().add(next.cash())));
    }
}
