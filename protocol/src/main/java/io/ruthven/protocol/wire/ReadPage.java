package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import java.util.List;

/**
 * Consecutive entries of one slice's part of a paged read. All copies divide it into the same pages.
 *
 * @param hasDeskAccount whether an account of the selected desk lies in this page or before it, even one without rows
 * @param entries each has a varint length. Only the last page may be empty
 */
public record ReadPage(int slice, boolean isLast, boolean hasDeskAccount, byte[] entries) {
    public void encode(ByteWriter writer) {
        writer.writeVarLong(slice)
                .writeBoolean(isLast)
                .writeBoolean(hasDeskAccount)
                .writeBytes(entries);
    }

    /** Decodes the answer to {@link Query.ReadPages}, and ignores its checksum. */
    public static List<ReadPage> decodeAll(byte[] answer) {
        return new ByteReader(answer)
                .readList(reader -> new ReadPage(
                        reader.readVarInt(Slices.BUCKET_COUNT - 1),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readBytes()));
    }
}
