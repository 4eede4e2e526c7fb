package io.ruthven.shard.watch;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowReport.Part;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of one watch on one shard server. Row threads read single values, and leave scans to a snapshot. */
final class WatchValues {
    private static final class SliceValues {
        final NavigableMap<Long, RowValue> rows = new TreeMap<>();
        final NavigableMap<Integer, Account> accounts = new TreeMap<>();
        final List<WatchTarget> scannedTargets = new ArrayList<>();

        long digest;

        @Nullable
        SliceSnapshot snapshot;

        void addRow(long key, Balance row) {
            rows.put(key, row.toRowValue(key));
        }
    }

    private final WatchRows scope;
    private final int sliceCount;
    private final int maxRowCount;
    private final Map<Integer, SliceValues> valuesBySlice = new ConcurrentSkipListMap<>();
    private int scannedRowCount;

    WatchValues(WatchRows scope, int sliceCount) {
        this.scope = scope;
        this.sliceCount = sliceCount;
        maxRowCount = scope.getMaxRowCount();
    }

    /** Runs on the row thread of {@code slice}, when {@code copy} is at the marker. */
    void readCopy(int slice, Slice copy) {
        if (!scope.overlapsSlice(slice, sliceCount)) {
            return;
        }
        SliceValues values = new SliceValues();
        scope.targets().stream()
                .filter(target -> target.overlapsSlice(slice, sliceCount))
                .forEach(target -> readTarget(target, copy, values));
        values.digest = copy.getDigest();
        values.snapshot = values.scannedTargets.isEmpty() ? null : copy.takeSnapshot();
        valuesBySlice.put(slice, values);
    }

    boolean hasSnapshots() {
        return valuesBySlice.values().stream().anyMatch(values -> values.snapshot != null);
    }

    /** Follows every {@link #readCopy}, and closes the snapshots. It stops collecting once the watch is oversized. */
    void scanSnapshots() {
        for (SliceValues values : valuesBySlice.values()) {
            try (SliceSnapshot snapshot = values.snapshot) {
                if (snapshot != null) {
                    values.scannedTargets.forEach(target -> scanTarget(target, snapshot, values));
                }
            }
        }
    }

    List<RowReport> createReports(long watchId, RegisterShard sender) {
        int shardId = sender.shardId();
        if (isOversized()) {
            return List.of(new RowReport(watchId, shardId, sender.incarnation(), true, List.of()));
        }
        List<RowReport> reports = new ArrayList<>();
        List<Part> parts = new ArrayList<>();
        int rowCount = 0;
        for (Map.Entry<Integer, SliceValues> entry : valuesBySlice.entrySet()) {
            for (Part part : createParts(entry.getKey(), entry.getValue())) {
                if (rowCount + part.rows().size() > RowReport.MAX_ROW_COUNT) {
                    reports.add(new RowReport(watchId, shardId, sender.incarnation(), false, parts));
                    parts.clear();
                    rowCount = 0;
                }
                parts.add(part);
                rowCount += part.rows().size();
            }
        }
        if (!parts.isEmpty()) {
            reports.add(new RowReport(watchId, shardId, sender.incarnation(), false, parts));
        }
        return reports;
    }

    private boolean isOversized() {
        return scannedRowCount > maxRowCount;
    }

    private static void readTarget(WatchTarget target, Slice copy, SliceValues values) {
        switch (target.kind()) {
            case ROW ->
                Optional.ofNullable(copy.findBalance(target.id())).ifPresent(row -> values.addRow(target.id(), row));
            case ACCOUNT ->
                Optional.ofNullable(copy.findAccount((int) target.id()))
                        .ifPresent(entry -> values.accounts.put(entry.getId(), entry.account()));
            case INSTRUMENT, LARGE_ROWS -> values.scannedTargets.add(target);
            case SCANNED_INSTRUMENT -> throw new IllegalArgumentException(target + " belongs to a ScanReporter");
        }
    }

    private void scanTarget(WatchTarget target, SliceSnapshot snapshot, SliceValues values) {
        boolean isInstrument = target.kind() == WatchTarget.Kind.INSTRUMENT;
        RowScan scan = snapshot.rows().scanInstrument(isInstrument ? (int) target.id() : 0);
        while (!isOversized() && scan.advanceRow()) {
            Balance row = scan.getBalance();
            if (isInstrument || RowValue.isLarge(row.quantity(), row.cashHigh())) {
                values.addRow(scan.getKey(), row);
                scannedRowCount++;
            }
        }
    }

    private static List<Part> createParts(int slice, SliceValues values) {
        List<RowValue> rows = List.copyOf(values.rows.values());
        int partRowCount = RowReport.MAX_ROW_COUNT;
        int partCount = Math.max(1, (rows.size() + partRowCount - 1) / partRowCount);
        return IntStream.range(0, partCount)
                .mapToObj(index -> new Part(
                        slice,
                        index,
                        partCount,
                        values.digest,
                        rows.subList(index * partRowCount, Math.min(rows.size(), (index + 1) * partRowCount)),
                        index == 0 ? List.copyOf(values.accounts.values()) : List.of()))
                .toList();
    }
}
