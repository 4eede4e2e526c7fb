package io.ruthven.state.catalog;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DescribeLocalRows;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.protocol.wire.MigrationStatus.Phase;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the query for a {@link SliceStatus}. */
public final class SliceStatuses {

    private static final int MAX_PAST_CUT_COUNT = 8;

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
                cuts.listUnconfirmedNewCuts().stream()
                        .mapToLong(CutInfo::position)
                        .filter(shards::isShardedAt)
                        .min()
                        .orElse(Long.MAX_VALUE),
                durability.getDrainedIds(),
                slices.stream()
                        .map(slice -> durability.getCopyState(slice, shardId))
                        .toList(),
                durability.getCheckpoints().stream()
                        .map(checkpoint -> describeCheckpoint(log, checkpoint, slices))
                        .toList(),
                cuts.getUnconfirmedCuts().stream()
                        .filter(cut -> cuts.isRecentPastCut(cut.position()))
                        .map(cut -> shards.findReports(cut.position()))
                        .filter(reports -> reports != null && reports.findConfirmedHeader() != null)
                        .map(reports -> new SliceStatus.PastCut(
                                reports.getPosition(),
                                slices.stream()
                                        .filter(slice -> !reports.isSliceConfirmed(slice))
                                        .toList()))
                        .filter(cut -> !cut.slices().isEmpty())
                        .limit(MAX_PAST_CUT_COUNT)
                        .toList(),
                describeOrigin(shards.getMigration(), log));
    }

    private static SliceStatus.Origin describeOrigin(Migration migration, LogState log) {
        DescribeLocalRows description = migration.description();
        return new SliceStatus.Origin(
                getWatermark(log, migration.startPosition()),
                description == null ? 0 : description.checkpointSize(),
                description == null ? 0 : description.checkpointChecksum(),
                migration.dropPosition());
    }

    public static MigrationStatus describeMigration(@Nullable ShardCatalog shards) {
        if (shards == null) {
            return MigrationStatus.UNSHARDED;
        }
        Migration migration = shards.getMigration();
        int sliceCount = shards.getMap().getSliceCount();
        if (!migration.isInProgress()) {
            return new MigrationStatus(
                    Phase.SHARDED, migration.startPosition(), migration.dropPosition(), sliceCount, "");
        }
        String waitReason = shards.describeDropWait();
        return new MigrationStatus(
                waitReason.isEmpty() ? Phase.READY : Phase.COPYING,
                migration.startPosition(),
                0,
                sliceCount,
                waitReason);
    }

    public static RetainedSlices listRetainedSlices(ShardCatalog shards, LogState log) {
        List<Integer> slices =
                IntStream.range(0, shards.getMap().getSliceCount()).boxed().toList();
        return new RetainedSlices(
                shards.getMap(),
                shards.getDurability().getHistoryStart(),
                shards.getDurability().getCheckpoints().stream()
                        .filter(SliceCheckpoint::isRetained)
                        .map(checkpoint -> describeCheckpoint(log, checkpoint, slices))
                        .toList());
    }

    private static SliceStatus.Checkpoint describeCheckpoint(
            LogState log, SliceCheckpoint checkpoint, List<Integer> slices) {
        return new SliceStatus.Checkpoint(
                getWatermark(log, checkpoint.getPosition()),
                checkpoint.getRetention(),
                checkpoint.countConfirmedFiles(),
                slices.stream()
                        .map(checkpoint::findConfirmedFile)
                        .filter(Objects::nonNull)
                        .toList());
    }

    private static Watermark getWatermark(LogState log, long position) {
        return new Watermark(position, log.getTermAt(position));
    }
}
