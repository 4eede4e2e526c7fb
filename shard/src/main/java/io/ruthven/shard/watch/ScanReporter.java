package io.ruthven.shard.watch;

import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowReport.Part;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Reports every row of the instruments of a staged plan. They can be millions, so a worker encodes them from snapshots,
 * and only a few reports are in flight.
 */
final class ScanReporter implements EventTask {
    private static final int MAX_IN_FLIGHT_COUNT = 4;

    private final ShardContext context;
    private final Executor worker;
    private final long watchId;
    private final WatchRows scope;
    private final RegisterShard sender;
    private final Map<Integer, SliceSnapshot> snapshots = new ConcurrentSkipListMap<>();

    // These belong to the worker.
    private final List<Part> unsentParts = new ArrayList<>();
    private int unsentRowCount;

    // These belong to the client's loop.
    private final ArrayDeque<byte[]> reports = new ArrayDeque<>();
    private int inFlightCount;

    /** Set once the leader needs no further report. */
    private volatile boolean isCancelled;

    ScanReporter(ShardContext context, Executor worker, long watchId, WatchRows scope) {
        this.context = context;
        this.worker = worker;
        this.watchId = watchId;
        this.scope = scope;
        sender = context.getRegistration();
    }

    @Override
    public void visitCopy(int slice, Slice copy) {
        snapshots.put(slice, copy.takeSnapshot());
    }

    @Override
    public void finishEvent() {
        worker.execute(() -> {
            snapshots.forEach((slice, snapshot) -> {
                try (snapshot) {
                    if (!isCancelled) {
                        scanSlice(slice, snapshot);
                    }
                }
            });
            flushParts();
        });
    }

    private void scanSlice(int slice, SliceSnapshot snapshot) {
        long[] rowCount = {0};
        visitRows(snapshot, scan -> rowCount[0]++);
        int partCount = (int) Math.max(1, (rowCount[0] + RowReport.MAX_ROW_COUNT - 1) / RowReport.MAX_ROW_COUNT);
        long digest = snapshot.rows().getSummary(0).rowDigest() + snapshot.getChangeDigest();
        List<RowValue> rows = new ArrayList<>();
        int[] partIndex = {0};
        visitRows(snapshot, scan -> {
            if (rows.size() == RowReport.MAX_ROW_COUNT) {
                addPart(new Part(slice, partIndex[0]++, partCount, digest, rows, List.of()));
                rows.clear();
            }
            rows.add(scan.getBalance().toRowValue(scan.getKey()));
        });
        addPart(new Part(slice, partIndex[0], partCount, digest, rows, List.of()));
    }

    private void visitRows(SliceSnapshot snapshot, Consumer<RowScan> visitor) {
        for (WatchTarget target : scope.targets()) {
            for (RowScan scan = snapshot.rows().scanInstrument((int) target.id()); scan.advanceRow(); ) {
                visitor.accept(scan);
            }
        }
    }

    private void addPart(Part part) {
        if (unsentRowCount + part.rows().size() > RowReport.MAX_ROW_COUNT) {
            flushParts();
        }
        unsentParts.add(part);
        unsentRowCount += part.rows().size();
    }

    private void flushParts() {
        if (!unsentParts.isEmpty()) {
            byte[] report =
                    new RowReport(watchId, sender.shardId(), sender.incarnation(), false, unsentParts).toBytes();
            context.getClient().getLoop().execute(() -> {
                reports.add(report);
                sendReports();
            });
        }
        unsentParts.clear();
        unsentRowCount = 0;
    }

    private void sendReports() {
        while (!isCancelled && inFlightCount < MAX_IN_FLIGHT_COUNT && !reports.isEmpty()) {
            inFlightCount++;
            WatchReporter.sendReport(context.getClient(), reports.remove(), 0, isNeeded -> {
                inFlightCount--;
                isCancelled = isCancelled || !isNeeded;
                sendReports();
            });
        }
    }
}
