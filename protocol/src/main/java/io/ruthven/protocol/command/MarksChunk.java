package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Stages part of a marks version. {@link MarksVersion#toCommands} creates the chunks. */
public record MarksChunk(String version, String checksum, int chunkIndex, List<Mark> marks) implements Command {
    /** Keeps a chunk within one history record. */
    public static final int MAX_MARK_COUNT = 192;

    public MarksChunk {
        Fields.checkName("version", version);
        Fields.checkName("checksum", checksum);
        Fields.checkRange("chunk_index", chunkIndex, 0, Integer.MAX_VALUE);
        marks = List.copyOf(marks);
        Fields.checkRange("mark count", marks.size(), 1, MAX_MARK_COUNT);
        Fields.checkAscending(marks);
    }

    @Override
    public CommandType getType() {
        return CommandType.MARKS_CHUNK;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeString(version);
        writer.writeString(checksum);
        writer.writeVarLong(chunkIndex);
        writer.writeList(marks, Mark::encode);
    }

    static MarksChunk decodeBody(ByteReader reader) {
        return new MarksChunk(
                reader.readString(),
                reader.readString(),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readList(Mark::decode));
    }
}
