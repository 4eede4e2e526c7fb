package io.ruthven.server.watch;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowReport.Part;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.slice.SliceMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The reports on one watch. Equal parts from two different shard servers confirm each other. */
final class ReportCollector {
    static final int REQUIRED_SERVER_COUNT = 2;

    private record PartKey(int slice, int partIndex) {}

    private final long watchId;
    private final int maxRowCount;
    private final long[] sliceDigests;
    private final BitSet incompleteSlices = new BitSet();
    private final int[] confirmedPartCounts;
    /** The latest part of each shard server, by shard ID. */
    private final Map<PartKey, Map<Integer, Part>> candidates = new HashMap<>();

    private final Map<PartKey, Part> confirmedParts = new LinkedHashMap<>();
    private final BitSet oversizedShardIds = new BitSet();
    private int rowCount;

    /** {@code sliceDigests} are the leader's own, because two copies may follow the same faulty source of the feed. */
    ReportCollector(long watchId, WatchRows scope, int maxRowCount, long[] sliceDigests) {
        this.maxRowCount = maxRowCount;
        int sliceCount = sliceDigests.length;
        this.watchId = watchId;
        this.sliceDigests = sliceDigests;
        confirmedPartCounts = new int[sliceCount];
        IntStream.range(0, sliceCount)
                .filter(slice -> scope.overlapsSlice(slice, sliceCount))
                .forEach(incompleteSlices::set);
    }

    /** Returns false for a part of a slice that {@code map} does not assign to the sender, or with another digest. */
    static boolean isTrusted(Part part, int shardId, long[] sliceDigests, SliceMap map) {
        return part.slice() < sliceDigests.length
                && part.sliceDigest() == sliceDigests[part.slice()]
                && map.getShardIds(part.slice()).contains(shardId);
    }

    void addReport(RowReport report, SliceMap map) {
        if (report.isOversized()) {
            oversizedShardIds.set(report.shardId());
        }
        for (Part part : report.parts()) {
            if (incompleteSlices.get(part.slice()) && isTrusted(part, report.shardId(), sliceDigests, map)) {
                addPart(report.shardId(), part);
            }
        }
    }

    Progress getProgress() {
        if (rowCount > maxRowCount || oversizedShardIds.cardinality() >= REQUIRED_SERVER_COUNT) {
            return Progress.OVERSIZED;
        }
        return incompleteSlices.isEmpty() ? Progress.LOADED : Progress.PENDING;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Requires that the progress is not {@link Progress#PENDING}. Each command is small enough for one log entry. */
    List<RowValues> createCommands() {
        if (getProgress() == Progress.OVERSIZED) {
            return List.of(new RowValues(watchId, Progress.OVERSIZED, List.of(), List.of()));
        }
        List<RowValues> commands = new ArrayList<>();
        List<RowValue> rows = new ArrayList<>();
        List<Account> accounts = new ArrayList<>();
        for (Part part : confirmedParts.values()) {
            if (rows.size() + part.rows().size() > RowReport.MAX_ROW_COUNT) {
                commands.add(new RowValues(watchId, Progress.PENDING, rows, List.of()));
                rows.clear();
            }
            rows.addAll(part.rows());
            accounts.addAll(part.accounts());
        }
        commands.add(new RowValues(watchId, Progress.LOADED, rows, accounts));
        return commands;
    }

    private void addPart(int shardId, Part part) {
        PartKey key = new PartKey(part.slice(), part.partIndex());
        if (confirmedParts.containsKey(key)) {
            return;
        }
        Map<Integer, Part> partsByShardId = candidates.computeIfAbsent(key, unused -> new HashMap<>());
        partsByShardId.put(shardId, part);
        if (Collections.frequency(partsByShardId.values(), part) >= REQUIRED_SERVER_COUNT) {
            candidates.remove(key);
            confirmedParts.put(key, part);
            rowCount += part.rows().size();
            incompleteSlices.set(part.slice(), ++confirmedPartCounts[part.slice()] < part.partCount());
        }
    }
}
