package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.state.catalog.RowCatalog;
import io.ruthven.state.catalog.RowEdit;
import io.ruthven.state.catalog.Watch;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the commands of watches, finds the watches of a row, and passes each change to them. */
public final class ResidentRows {
    private static final int FILTER_SLOT_COUNT = 1 << 14;

    private final RowCatalog catalog;
    private final Map<WatchTarget, SortedSet<Long>> watchIdsByTarget = new HashMap<>();
    /** Counts the watched IDs by their hash, so that a fill outside every scope costs two loads. */
    private final int[] filter = new int[FILTER_SLOT_COUNT];

    ResidentRows(RowCatalog catalog) {
        this.catalog = catalog;
        catalog.getWatches().forEach(this::indexWatch);
    }

    public void addWatch(long watchId, WatchRows scope) {
        Watch watch = new Watch(watchId, scope);
        catalog.putWatch(watch);
        indexWatch(watch);
        streamRenewedSlices(watch).forEach(slice -> catalog.getAllowances().startRenewal(slice, watchId));
    }

    /** Has no effect unless the watch is pending, because later changes are buffered only until it is loaded. */
    public void loadValues(RowValues values) {
        Watch watch = catalog.findWatch(values.watchId());
        if (watch == null || watch.getProgress() != Progress.PENDING) {
            return;
        }
        Watch next = watch.withValues(values);
        catalog.putWatch(next);
        if (next.getProgress() == Progress.LOADED) {
            streamRenewedSlices(next).forEach(slice -> renewAllowance(slice, next));
        }
    }

    public void releaseWatch(long watchId) {
        Watch watch = catalog.findWatch(watchId);
        if (watch == null) {
            return;
        }
        catalog.removeWatch(watchId);
        for (WatchTarget target : watch.getTargets()) {
            filter[getFilterSlot(target.id())]--;
            watchIdsByTarget.computeIfPresent(
                    target, (unused, ids) -> ids.remove(watchId) && ids.isEmpty() ? null : ids);
        }
    }

    public void releaseAllWatches() {
        catalog.getWatches().forEach(watch -> releaseWatch(watch.getId()));
    }

    /** Releases each watch, pending or loaded, whose scope could contain a row of these instruments. */
    void releaseWatches(List<Integer> instrumentIds) {
        catalog.getWatches().stream()
                .filter(watch -> watch.getTargets().stream()
                        .anyMatch(target ->
                                (target.kind() == WatchTarget.Kind.ROW || target.kind() == WatchTarget.Kind.INSTRUMENT)
                                        && instrumentIds.contains(RowKey.getInstrumentId(target.id()))))
                .forEach(watch -> releaseWatch(watch.getId()));
    }

    boolean isEmpty() {
        return watchIdsByTarget.isEmpty();
    }

    /** Returns false if the row is in no scope. Allocates nothing. */
    boolean mayBeWatched(long key) {
        return !isEmpty() && (filter[getFilterSlot(key)] | filter[getFilterSlot(RowKey.getInstrumentId(key))]) != 0;
    }

    void applyEdit(RowEdit edit) {
        SortedSet<Long> watchIds = new TreeSet<>(getWatchIds(new WatchTarget(WatchTarget.Kind.ROW, edit.getKey())));
        watchIds.addAll(getWatchIds(WatchTarget.ofInstrument(RowKey.getInstrumentId(edit.getKey()))));
        watchIds.forEach(id -> catalog.putWatch(getWatch(id).withEdit(edit)));
    }

    void putAccount(Account account) {
        if (!isEmpty()) {
            getWatchIds(WatchTarget.ofAccount(account.id()))
                    .forEach(id -> catalog.putWatch(getWatch(id).withAccount(account)));
        }
    }

    /** Returns a loaded watch whose scope contains the row, or null. */
    @Nullable
    Watch findCoveringWatch(int accountId, int instrumentId) {
        Watch watch = findWatch(WatchTarget.ofRow(accountId, instrumentId), Progress.LOADED);
        return watch != null ? watch : findWatch(WatchTarget.ofInstrument(instrumentId), Progress.LOADED);
    }

    @Nullable
    Watch findWatch(WatchTarget target, Progress progress) {
        for (long watchId : getWatchIds(target)) {
            if (getWatch(watchId).getProgress() == progress) {
                return getWatch(watchId);
            }
        }
        return null;
    }

    /** A row that a read change has made small since the marker counts as large until its next change. */
    private void renewAllowance(int slice, Watch watch) {
        watch.getRows().stream()
                .filter(RowValue::isLarge)
                .forEach(row -> catalog.getAllowances().setLarge(row.key(), true));
        catalog.getAllowances().finishRenewal(slice, watch.getId());
    }

    /** A watch with other targets too would apply later changes to the values of its marker. */
    private IntStream streamRenewedSlices(Watch watch) {
        return watch.getTargets().stream().allMatch(target -> target.kind() == WatchTarget.Kind.LARGE_ROWS)
                ? watch.getTargets().stream()
                        .mapToInt(target -> (int) target.id())
                        .filter(slice -> slice < catalog.getSliceCount())
                : IntStream.empty();
    }

    private void indexWatch(Watch watch) {
        for (WatchTarget target : watch.getTargets()) {
            filter[getFilterSlot(target.id())]++;
            watchIdsByTarget.computeIfAbsent(target, unused -> new TreeSet<>()).add(watch.getId());
        }
    }

    private SortedSet<Long> getWatchIds(WatchTarget target) {
        return watchIdsByTarget.getOrDefault(target, Collections.emptySortedSet());
    }

    private Watch getWatch(long watchId) {
        return Objects.requireNonNull(catalog.findWatch(watchId));
    }

    private static int getFilterSlot(long id) {
        return (int) Slices.mixBits(id) & (FILTER_SLOT_COUNT - 1);
    }
}
