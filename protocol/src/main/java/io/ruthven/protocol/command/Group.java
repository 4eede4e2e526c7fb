package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Trades that apply at one log position, all or none. The group has one result. */
public record Group(List<Trade> members) implements Command {
    public static final int MAX_MEMBER_COUNT = 1024;

    public Group {
        Fields.checkRange("group member count", members.size(), 1, MAX_MEMBER_COUNT);
        members = List.copyOf(members);
    }

    public static Group of(Trade... members) {
        return new Group(List.of(members));
    }

    @Override
    public CommandType getType() {
        return CommandType.GROUP;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeList(members, Trade::encodeMember);
    }

    static Group decodeBody(ByteReader reader) {
        return new Group(reader.readList(Trade::decodeMember));
    }
}
