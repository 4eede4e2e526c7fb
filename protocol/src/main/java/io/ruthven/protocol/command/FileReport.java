package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.SliceFile;
import java.util.List;
import java.util.UUID;

/**
 * Files that one shard server has computed at the slice checkpoint at {@code position}. Two equal reports confirm one.
 *
 * @param changeDigest the sum, modulo 2^64, of the change digests of their slices
 */
public record FileReport(long position, int shardId, UUID incarnation, List<SliceFile> files, long changeDigest)
        implements DurabilityCommand, ShardOrigin {
    /** Keeps a report within one history record. */
    public static final int MAX_FILE_COUNT = 48;

    public FileReport {
        Fields.checkShardId(shardId);
        Fields.checkRange("file count", files.size(), 1, MAX_FILE_COUNT);
        files = List.copyOf(files);
    }

    @Override
    public CommandType getType() {
        return CommandType.FILE_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(position).writeByte(shardId).writeUuid(incarnation).writeList(files, SliceFile::encode);
        writer.writeLong(changeDigest);
    }

    static FileReport decodeBody(ByteReader reader) {
        return new FileReport(
                reader.readVarLong(),
                reader.readUnsignedByte(),
                reader.readUuid(),
                reader.readList(SliceFile::decode),
                reader.readLong());
    }
}
