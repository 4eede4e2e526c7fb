package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the log records about the cut at {@code position}.
 *
 * @param clusterId the cluster that took the cut, which a restore does not change
 * @param marksVersion empty if the cut has no marks
 * @param endOfDay present if the cut is pinned
 * @param rowCount 0 until confirmed
 * @param checksum the root checksum in hexadecimal, empty until two replicas have reported the same one
 */
public record CutInfo(
        long position,
        UUID clusterId,
        String requestId,
        long timestampMicros,
        int formatVersion,
        String marksVersion,
        @Nullable EndOfDay endOfDay,
        long rowCount,
        String checksum) {
    public boolean isConfirmed() {
        return !checksum.isEmpty();
    }

    public CutInfo withChecksum(long confirmedRowCount, String confirmedChecksum) {
        return new CutInfo(
                position,
                clusterId,
                requestId,
                timestampMicros,
                formatVersion,
                marksVersion,
                endOfDay,
                confirmedRowCount,
                confirmedChecksum);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(position)
                .writeUuid(clusterId)
                .writeString(requestId)
                .writeLong(timestampMicros);
        writer.writeVarLong(formatVersion).writeString(marksVersion).writeBoolean(endOfDay != null);
        if (endOfDay != null) {
            endOfDay.encode(writer);
        }
        writer.writeVarLong(rowCount).writeString(checksum);
    }

    public static CutInfo decode(ByteReader reader) {
        return new CutInfo(
                reader.readVarLong(),
                reader.readUuid(),
                reader.readString(),
                reader.readLong(),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readString(),
                reader.readBoolean() ? EndOfDay.decode(reader) : null,
                reader.readVarLong(),
                reader.readString());
    }
}
