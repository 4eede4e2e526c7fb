package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the log says of the slice checkpoints, as far as they concern one shard server.
 *
 * @param probedTerm the term at the position that the query named, or 0 if the log is shorter
 * @param incarnation that of the server's registration, or all zeros
 * @param oldestUnconfirmedCut a position, or {@link Long#MAX_VALUE} without such a cut; past cuts do not count
 * @param copies those of the server, in ascending order of slice
 * @param checkpoints in ascending order
 * @param pastCuts the oldest past cuts that await a report of the server
 */
public record SliceStatus(
        Watermark watermark,
        long probedTerm,
        UUID incarnation,
        SliceMap map,
        long stablePosition,
        long historyStart,
        long oldestUnconfirmedCut,
        List<Integer> drainedIds,
        List<CopyState> copies,
        List<Checkpoint> checkpoints,
        List<PastCut> pastCuts,
        Origin origin) {
    /**
     * Where the slices begin: empty at position 0, or in the voters' checkpoint at the start of a migration.
     *
     * @param checkpointSize 0 without a migration, and until the leader has logged that checkpoint
     * @param firstShardedPosition the voters render the cuts below it; {@link Long#MAX_VALUE} during a migration
     */
    public record Origin(Watermark watermark, long checkpointSize, long checkpointChecksum, long firstShardedPosition) {
        private void encode(ByteWriter writer) {
            watermark.encode(writer);
            writer.writeVarLong(checkpointSize).writeLong(checkpointChecksum).writeVarLong(firstShardedPosition);
        }

        private static Origin decode(ByteReader reader) {
            return new Origin(Watermark.decode(reader), reader.readVarLong(), reader.readLong(), reader.readVarLong());
        }
    }

    /** {@code slices} are the server's unconfirmed ones. */
    public record PastCut(long position, List<Integer> slices) {
        private void encode(ByteWriter writer) {
            writer.writeVarLong(position).writeList(slices, (slice, output) -> output.writeByte(slice));
        }

        private static PastCut decode(ByteReader reader) {
            return new PastCut(reader.readVarLong(), reader.readList(ByteReader::readUnsignedByte));
        }
    }

    /** {@code files} has the confirmed files of the server's slices in ascending order, and {@code confirmedCount} counts those of all slices. */
    public record Checkpoint(Watermark watermark, SliceRetention retention, int confirmedCount, List<SliceFile> files) {
        public boolean isRetained() {
            return retention != SliceRetention.NONE;
        }

        public long getPosition() {
            return watermark.position();
        }

        public @Nullable SliceFile findFile(int slice) {
            SliceFile key = new SliceFile(slice, 0, 0, new SliceSummary(0, 0, 0));
            int index = Collections.binarySearch(files, key, Comparator.comparingInt(SliceFile::slice));
            return index < 0 ? null : files.get(index);
        }

        private void encode(ByteWriter writer) {
            watermark.encode(writer);
            retention.encode(writer);
            writer.writeVarLong(confirmedCount).writeList(files, SliceFile::encode);
        }

        private static Checkpoint decode(ByteReader reader) {
            return new Checkpoint(
                    Watermark.decode(reader),
                    SliceRetention.decode(reader),
                    reader.readVarInt(Slices.BUCKET_COUNT),
                    reader.readList(SliceFile::decode));
        }
    }

    public void encode(ByteWriter writer) {
        watermark.encode(writer);
        map.encode(writer.writeVarLong(probedTerm).writeUuid(incarnation));
        writer.writeVarLong(stablePosition).writeVarLong(historyStart);
        writer.writeVarLong(oldestUnconfirmedCut);
        writer.writeList(drainedIds, (shardId, output) -> output.writeByte(shardId));
        writer.writeList(copies, CopyState::encode).writeList(checkpoints, Checkpoint::encode);
        writer.writeList(pastCuts, PastCut::encode);
        origin.encode(writer);
    }

    public static SliceStatus decode(ByteReader reader) {
        return new SliceStatus(
                Watermark.decode(reader),
                reader.readVarLong(),
                reader.readUuid(),
                SliceMap.decode(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readList(CopyState::decode),
                reader.readList(Checkpoint::decode),
                reader.readList(PastCut::decode),
                Origin.decode(reader));
    }
}
