package io.ruthven.server.watch;

import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowReport.Part;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads every row of some instruments at one marker, for the leader alone. A part counts once two servers have reported
 * it equally. Until then only its hash is kept, so the memory does not depend on how far the servers are apart.
 */
public final class InstrumentScan {
    private record PartKey(int slice, int partIndex) {}

    final WatchRows scope;
    final BooleanSupplier isBacklogged;

    private final Consumer<List<RowValue>> consumer;

    /** The hash of each server's part, by shard ID. */
    private final Map<PartKey, Map<Integer, Long>> candidates = new HashMap<>();

    private final List<BitSet> confirmedPartsBySlice = new ArrayList<>();
    private long[] sliceDigests = {};
    private int completeSliceCount;
    private long position;
    private long lastReportNs;

    InstrumentScan(
            List<Integer> instrumentIds, Consumer<List<RowValue>> consumer, BooleanSupplier isBacklogged, long nowNs) {
        scope = new WatchRows(
                instrumentIds.stream().map(WatchTarget::ofScannedInstrument).toList());
        this.consumer = consumer;
        this.isBacklogged = isBacklogged;
        lastReportNs = nowNs;
    }

    /** Returns the position of the marker, or 0 before it has applied. */
    public long getPosition() {
        return position;
    }

    public boolean isComplete() {
        return position != 0 && completeSliceCount == sliceDigests.length;
    }

    /** Returns when the scan started, or last received a part that it lacked. */
    public long getLastReportNs() {
        return lastReportNs;
    }

    /** {@code markerDigests} are the leader's own, by slice. */
    void setMarker(long markerPosition, long[] markerDigests) {
        position = markerPosition;
        sliceDigests = markerDigests;
        Stream.generate(BitSet::new).limit(markerDigests.length).forEach(confirmedPartsBySlice::add);
    }

    void addReport(RowReport report, SliceMap map, long nowNs) {
        for (Part part : report.parts()) {
            if (ReportCollector.isTrusted(part, report.shardId(), sliceDigests, map)
                    && !confirmedPartsBySlice.get(part.slice()).get(part.partIndex())) {
                lastReportNs = nowNs;
                addPart(report.shardId(), part);
            }
        }
    }

    private void addPart(int shardId, Part part) {
        PartKey key = new PartKey(part.slice(), part.partIndex());
        long hash = hashPart(part);
        Map<Integer, Long> hashesByShardId = candidates.computeIfAbsent(key, unused -> new HashMap<>());
        hashesByShardId.put(shardId, hash);
        if (Collections.frequency(hashesByShardId.values(), hash) >= ReportCollector.REQUIRED_SERVER_COUNT) {
            candidates.remove(key);
            BitSet confirmedParts = confirmedPartsBySlice.get(part.slice());
            confirmedParts.set(part.partIndex());
            completeSliceCount += confirmedParts.cardinality() == part.partCount() ? 1 : 0;
            consumer.accept(part.rows());
        }
    }

    /** Each step is a bijection of the previous value, so one altered field always shows. */
    private static long hashPart(Part part) {
        long hash = Slices.mixBits(
                (long) part.partCount() << Integer.SIZE | part.rows().size());
        for (RowValue row : part.rows()) {
            hash = Slices.mixBits(hash + row.key());
            hash = Slices.mixBits(hash + row.quantity());
            hash = Slices.mixBits(hash + row.cashHigh());
            hash = Slices.mixBits(hash + row.cashLow());
            hash = Slices.mixBits(hash + ((long) row.firstTradeDate() << Integer.SIZE | row.lastTradeDate()));
        }
        return hash;
    }
}
