package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One fragment of a superseded marks version that the leader has recomputed from the history. The last one loads it. */
public record RestoreMarks(String version, int fragmentIndex, boolean isLast, byte[] fragment) implements Command {
    /** Keeps a fragment within one history record. */
    private static final int MAX_FRAGMENT_BYTES = 3000;

    public RestoreMarks {
        Fields.checkName("version", version);
        Fields.checkRange("fragment length", fragment.length, 1, MAX_FRAGMENT_BYTES);
    }

    public static List<RestoreMarks> splitContents(String version, byte[] contents) {
        List<RestoreMarks> commands = new ArrayList<>();
        for (int start = 0; start < contents.length; start += MAX_FRAGMENT_BYTES) {
            int end = Math.min(contents.length, start + MAX_FRAGMENT_BYTES);
            commands.add(new RestoreMarks(
                    version, commands.size(), end == contents.length, Arrays.copyOfRange(contents, start, end)));
        }
        return commands;
    }

    @Override
    public CommandType getType() {
        return CommandType.RESTORE_MARKS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeString(version)
                .writeVarLong(fragmentIndex)
                .writeBoolean(isLast)
                .writeBytes(fragment);
    }

    static RestoreMarks decodeBody(ByteReader reader) {
        return new RestoreMarks(
                reader.readString(), reader.readVarInt(Integer.MAX_VALUE), reader.readBoolean(), reader.readBytes());
    }
}
