package io.ruthven.server.watch;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.ReleaseRows;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.RowCatalog;
import io.ruthven.state.catalog.Watch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the watches of {@link RowLease}s, their values and their release. It also releases every watch that no lease
 * owns, and renews the allowances. Except for {@link #poll}, its methods require that the last poll returned true.
 */
public final class WatchCoordinator {
    /** A lease that has watches may exceed this, because two that each wait for the other's share would never finish. */
    private static final int MAX_RESIDENT_ROW_COUNT = 1_000_000;

    private static final long CHECK_INTERVAL_NS = 100_000_000;
    private static final long OVERSIZED_RENEWAL_INTERVAL_NS = 60_000_000_000L;
    private static final int MAX_COMMANDS_PER_ENTRY = 64;

    private final ReplicatedLog raft;
    private final Applier applier;
    private final int maxInstrumentRowCount;
    private final WatchTimeout timeout = new WatchTimeout();
    /** The watches whose commands have not applied, in log order. */
    private final List<OwnWatch> proposedWatches = new ArrayList<>();

    private final Map<Long, OwnWatch> watchesById = new LinkedHashMap<>();
    private final List<Command> unproposedCommands = new ArrayList<>();
    private final Map<Integer, RowLease> renewalsBySlice = new TreeMap<>();
    /** The state and the term to which the watches belong. */
    private @Nullable StateMachine state;

    private @Nullable InstrumentScan scan;
    private long term;
    private long lastAdoptedId;
    private long reservedRowCount;
    private long nowNs;
    private long lastCheckNs;

    /** A watch of an instrument with more than {@code maxInstrumentRowCount} rows is oversized. */
    public WatchCoordinator(ReplicatedLog raft, Applier applier, int maxInstrumentRowCount) {
        this.maxInstrumentRowCount = maxInstrumentRowCount;
        this.raft = raft;
        this.applier = applier;
    }

    /** Returns whether this replica is the ready leader of a sharded cluster. */
    public boolean poll(long nowNs) {
        if (state != null && !(applier.isLoaded() && state.equals(applier.getState()) && term == raft.getTerm())) {
            forgetWatches();
        }
        if (!applier.isLoaded() || !applier.getState().isSharded() || !applier.isReadyToLead()) {
            return false;
        }
        this.nowNs = nowNs;
        if (state == null) {
            state = applier.getState();
            term = raft.getTerm();
            lastCheckNs = nowNs;
            adoptWatches();
        } else if (state.getWatches().getLastWatchId() > lastAdoptedId) {
            adoptWatches();
        }
        if (nowNs - lastCheckNs >= CHECK_INTERVAL_NS) {
            lastCheckNs = nowNs;
            releaseUnansweredWatches();
            renewAllowances();
        }
        return true;
    }

    /**
     * Replaces the current scan. {@code consumer} receives each confirmed part, and no report should be accepted while
     * {@code isBacklogged}.
     */
    public InstrumentScan startScan(
            List<Integer> instrumentIds, Consumer<List<RowValue>> consumer, BooleanSupplier isBacklogged) {
        scan = new InstrumentScan(instrumentIds, consumer, isBacklogged, nowNs);
        unproposedCommands.add(scan.scope);
        return scan;
    }

    /** Works in every role. */
    public void cancelScan() {
        scan = null;
    }

    /** Returns false while {@code report} should wait for the consumer of its scan. */
    public boolean hasCapacityFor(RowReport report) {
        return scan == null || scan.getPosition() != report.watchId() || !scan.isBacklogged.getAsBoolean();
    }

    public RowLease createLease() {
        return new RowLease(this);
    }

    /**
     * Starts watches for the targets of {@code lease} that have none, if the limit of resident rows allows that.
     *
     * @param isUrgent whether a connection waits for the lease. Other leases together get only half of the limit
     */
    public void requestRows(RowLease lease, boolean isUrgent) {
        boolean hasCapacity = isUrgent
                ? reservedRowCount < MAX_RESIDENT_ROW_COUNT || !lease.watches.isEmpty()
                : reservedRowCount < MAX_RESIDENT_ROW_COUNT / 2;
        if (lease.unwatchedTargets.isEmpty() || !hasCapacity) {
            return;
        }
        List<WatchTarget> singleValues = new ArrayList<>();
        for (WatchTarget target : lease.unwatchedTargets) {
            if (target.isSingleValue()) {
                singleValues.add(target);
            } else {
                startWatch(lease, List.of(target), new WatchRows(List.of(target)).getMaxRowCount());
            }
        }
        for (int start = 0; start < singleValues.size(); start += WatchRows.MAX_TARGET_COUNT) {
            int end = Math.min(singleValues.size(), start + WatchRows.MAX_TARGET_COUNT);
            startWatch(lease, singleValues.subList(start, end), WatchRows.MAX_TARGET_COUNT);
        }
        lease.unwatchedTargets.clear();
    }

    /** Proposes the values that {@code report} completes, and returns its result: a duplicate if its watch has ended. */
    public Result acceptReport(RowReport report) {
        if (report.watchId() > applier.getState().getPosition()) {
            return Result.ofRejected(Reason.POSITION_IN_FUTURE);
        }
        RegisterShard registration =
                Objects.requireNonNull(applier.getState().findShardCatalog()).findRegistration(report.shardId());
        if (registration == null || !registration.incarnation().equals(report.incarnation())) {
            return Result.ofRejected(Reason.STALE_INCARNATION);
        }
        if (scan != null && scan.getPosition() == report.watchId() && !scan.isComplete()) {
            scan.addReport(report, applier.getState().getSliceMap(), nowNs);
            return Result.ofApplied(report.watchId());
        }
        OwnWatch watch = watchesById.get(report.watchId());
        ReportCollector collector = watch == null ? null : watch.collector;
        if (watch == null) {
            timeout.recordLateReport(report.watchId(), nowNs);
            return Result.ofDuplicate(report.watchId());
        } else if (collector != null) {
            collector.addReport(report, applier.getState().getSliceMap());
            watch.progress = collector.getProgress();
            if (watch.progress != Progress.PENDING) {
                watch.collector = null;
                timeout.recordCompletion(nowNs - watch.proposedNs);
                reserveRows(watch, Math.max(WatchRows.MAX_TARGET_COUNT, collector.getRowCount()));
                collector.createCommands().forEach(values -> raft.propose(EntryPayload.encodeInternal(values)));
            }
        }
        return Result.ofApplied(report.watchId());
    }

    /** Reports that a shard server registers or adds copies. Those answer no earlier watch, however long its timeout is. */
    public void recordNewCopies() {
        Stream.concat(proposedWatches.stream(), watchesById.values().stream())
                .filter(watch -> !watch.mayBeMissed)
                .forEach(watch -> {
                    watch.mayBeMissed = true;
                    watch.missedNs = nowNs;
                });
    }

    /** Proposes the new watches and the releases, whose order relative to clients' commands does not matter. */
    public void proposeCommands() {
        for (int start = 0; start < unproposedCommands.size(); start += MAX_COMMANDS_PER_ENTRY) {
            int end = Math.min(unproposedCommands.size(), start + MAX_COMMANDS_PER_ENTRY);
            raft.propose(EntryPayload.encodeInternal(
                    unproposedCommands.subList(start, end).toArray(Command[]::new)));
        }
        unproposedCommands.clear();
    }

    /** Works in every role. A watch that has not applied yet is released when it does, because it then has no owner. */
    void releaseWatch(OwnWatch watch) {
        reserveRows(watch, 0);
        watch.lease.watches.remove(watch);
        watch.lease.unwatchedTargets.addAll(watch.scope.targets());
        if (watchesById.remove(watch.id) != null) {
            unproposedCommands.add(new ReleaseRows(watch.id));
        } else {
            proposedWatches.remove(watch);
        }
    }

    private void startWatch(RowLease lease, List<WatchTarget> targets, int rowCount) {
        OwnWatch watch = new OwnWatch(new WatchRows(targets), lease, nowNs);
        reserveRows(watch, rowCount);
        lease.watches.add(watch);
        proposedWatches.add(watch);
        unproposedCommands.add(watch.scope);
    }

    private void reserveRows(OwnWatch watch, int rowCount) {
        reservedRowCount += rowCount - watch.reservedRowCount;
        watch.reservedRowCount = rowCount;
    }

    /** A watch's ID is its position, which the leader learns only when it applies. */
    private void adoptWatches() {
        RowCatalog catalog = applier.getState().getWatches().getCatalog();
        for (Watch applied : catalog.getWatches()) {
            if (applied.getId() <= lastAdoptedId) {
                continue;
            }
            OwnWatch watch = proposedWatches.stream()
                    .filter(proposed -> proposed.scope.targets().equals(applied.getTargets()))
                    .findFirst()
                    .orElse(null);
            long[] sliceDigests = applier.getState().getWatches().findSliceDigests(applied.getId());
            if (scan != null
                    && scan.getPosition() == 0
                    && sliceDigests != null
                    && scan.scope.targets().equals(applied.getTargets())) {
                // A scan needs only the marker.
                scan.setMarker(applied.getId(), sliceDigests);
            }
            if (watch == null || sliceDigests == null) {
                unproposedCommands.add(new ReleaseRows(applied.getId()));
                continue;
            }
            proposedWatches.remove(watch);
            watch.id = applied.getId();
            int maxRowCount = watch.scope.hasTarget(WatchTarget.Kind.INSTRUMENT)
                    ? maxInstrumentRowCount
                    : WatchRows.MAX_ROW_COUNT;
            watch.collector = new ReportCollector(watch.id, watch.scope, maxRowCount, sliceDigests);
            watchesById.put(watch.id, watch);
        }
        lastAdoptedId = applier.getState().getPosition();
    }

    /** A shard server reports once, and not at all if it starts after the marker. The lease then requests a new watch. */
    private void releaseUnansweredWatches() {
        Set<RowLease> missedLeases = new LinkedHashSet<>();
        for (OwnWatch watch : List.copyOf(watchesById.values())) {
            long ageNs = nowNs - watch.proposedNs;
            // The delay lets the new watch follow the copy's command in the log.
            boolean isMissed = watch.mayBeMissed
                    && nowNs - watch.missedNs >= CHECK_INTERVAL_NS
                    && ageNs >= watch.lease.minMissedAgeNs;
            if (watch.progress == Progress.PENDING && (isMissed || ageNs >= timeout.getTimeoutNs())) {
                if (ageNs < timeout.getTimeoutNs()) {
                    missedLeases.add(watch.lease);
                }
                timeout.recordExpiry(watch.id, watch.proposedNs);
                releaseWatch(watch);
            }
        }
        missedLeases.forEach(lease -> lease.minMissedAgeNs *= 2);
    }

    private void renewAllowances() {
        RowCatalog catalog = applier.getState().getWatches().getCatalog();
        for (int slice = 0; slice < catalog.getSliceCount(); slice++) {
            RowLease lease = renewalsBySlice.get(slice);
            if (lease != null && lease.isReady()) {
                finishRenewal(slice, lease);
            } else if (catalog.getAllowances().isRenewalDue(slice)) {
                lease = renewalsBySlice.computeIfAbsent(slice, unused -> createLease());
                lease.addTargets(List.of(WatchTarget.ofLargeRows(slice)));
                requestRows(lease, false);
            }
        }
    }

    /** A slice with too many large rows is scanned again only after a long interval. */
    private void finishRenewal(int slice, RowLease lease) {
        if (!lease.hasWatch(Progress.OVERSIZED)
                || nowNs - lease.watches.get(0).proposedNs >= OVERSIZED_RENEWAL_INTERVAL_NS) {
            lease.releaseWatches();
            renewalsBySlice.remove(slice);
        }
    }

    private void forgetWatches() {
        List.copyOf(proposedWatches).forEach(this::releaseWatch);
        List.copyOf(watchesById.values()).forEach(this::releaseWatch);
        unproposedCommands.clear();
        renewalsBySlice.clear();
        lastAdoptedId = 0;
        state = null;
    }
}
