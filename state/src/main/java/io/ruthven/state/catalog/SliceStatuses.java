package io.ruthven.state.catalog;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** Answers the query for a {@link SliceStatus}. */
public final class SliceStatuses {

    private SliceStatuses() {}

    /** Does no I/O. {@code shardId} may be 0, which has no copies. */
    public static SliceStatus createStatus(
            ShardCatalog shards, LogState log, CutCatalog cuts, int shardId, long probedPosition) {
        SliceDurability durability = shards.getDurability();
        List<Integer> slices = shards.getMap().listSlices(shardId);
        RegisterShard registration = shards.findRegistration(shardId);
        return new SliceStatus(
                getWatermark(log, log.getPosition()),
                probedPosition > log.getPosition() ? 0 : log.getTermAt(probedPosition),
                registration == null ? new UUID(0, 0) : registration.incarnation(),
                shards.getMap(),
                durability.getStablePosition(),
                durability.getHistoryStart(),
                cuts.getUnconfirmedCuts().stream()
                        .mapToLong(CutInfo::position)
                        .min()
                        .orElse(Long.MAX_VALUE),
                durability.getDrainedIds(),
                slices.stream()
                        .map(slice -> durability.getCopyState(slice, shardId))
                        .toList(),
                durability.getCheckpoints().stream()
                        .map(checkpoint -> new SliceStatus.Checkpoint(
                                getWatermark(log, checkpoint.getPosition()),
                                checkpoint.isRetained(),
                                slices.stream()
                                        .map(checkpoint::findConfirmedFile)
                                        .filter(Objects::nonNull)
                                        .toList()))
                        .toList());
    }

    private static Watermark getWatermark(LogState log, long position) {
        return new Watermark(position, log.getTermAt(position));
    }
}
