package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.state.catalog.ShardCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses bookings while two copies of a slice lack memory or disk space, since the third cannot confirm anything alone. */
public final class ShardPressure {
    private static final int LIMITING_COPY_COUNT = 2;

    private ShardPressure() {}

    /** {@code shards} is null for a cluster without shard servers. */
    public static @Nullable Failure findRefusal(@Nullable ShardCatalog shards) {
        if (shards == null || shards.getDurability().getPressures().size() < LIMITING_COPY_COUNT) {
            return null;
        }
        Map<Integer, PressureReport> reports = new HashMap<>();
        shards.getDurability().getPressures().forEach(report -> reports.put(report.shardId(), report));
        for (List<Integer> shardIds : shards.getMap().shardIdsBySlice()) {
            List<Integer> fullIds =
                    shardIds.stream().filter(reports::containsKey).toList();
            if (fullIds.size() >= LIMITING_COPY_COUNT) {
                boolean isMemoryFull = fullIds.stream().map(reports::get).anyMatch(PressureReport::isMemoryFull);
                return isMemoryFull
                        ? new Failure(
                                ErrorCode.MEMORY_FULL,
                                "shard servers " + fullIds
                                        + " are near their heap or disk limit; restart them with a larger heap, or add a shard server")
                        : new Failure(
                                ErrorCode.DISK_FULL,
                                "shard servers " + fullIds
                                        + " have less free disk space than server.disk_reserve_mb and one slice checkpoint; add space, or add a shard server");
            }
        }
        return null;
    }
}
