package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.SliceMap;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the log says of the slice checkpoints, as far as they concern one shard server.
 *
 * @param probedTerm the term at the position that the query named, or 0 if the log is shorter
 * @param incarnation that of the server's registration, or all zeros
 * @param oldestUnconfirmedCut a position, or {@link Long#MAX_VALUE} without such a cut
 * @param copies those of the server, in ascending order of slice
 * @param checkpoints in ascending order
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
        List<Checkpoint> checkpoints) {
    /** {@code files} has the confirmed files of the server's slices. */
    public record Checkpoint(Watermark watermark, boolean isRetained, List<SliceFile> files) {
        public long getPosition() {
            return watermark.position();
        }

        public @Nullable SliceFile findFile(int slice) {
            return files.stream()
                    .filter(file -> file.slice() == slice)
                    .findAny()
                    .orElse(null);
        }

        private void encode(ByteWriter writer) {
            watermark.encode(writer);
            writer.writeBoolean(isRetained).writeList(files, SliceFile::encode);
        }

        private static Checkpoint decode(ByteReader reader) {
            return new Checkpoint(Watermark.decode(reader), reader.readBoolean(), reader.readList(SliceFile::decode));
        }
    }

    public void encode(ByteWriter writer) {
        watermark.encode(writer);
        map.encode(writer.writeVarLong(probedTerm).writeUuid(incarnation));
        writer.writeVarLong(stablePosition).writeVarLong(historyStart);
        writer.writeVarLong(oldestUnconfirmedCut);
        writer.writeList(drainedIds, (shardId, output) -> output.writeByte(shardId));
        writer.writeList(copies, CopyState::encode).writeList(checkpoints, Checkpoint::encode);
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
                reader.readList(Checkpoint::decode));
    }
}
