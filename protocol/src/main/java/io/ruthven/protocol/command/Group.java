package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Trades, or else adjustments and transfers, that apply at one log position, all or none, with one result. */
public record Group(List<? extends Booking> members) implements Command {
    public static final int MAX_MEMBER_COUNT = 1024;

    public Group {
        Fields.checkRange("group member count", members.size(), 1, MAX_MEMBER_COUNT);
        members = List.copyOf(members);
        boolean hasTrades = members.get(0) instanceof Trade;
        for (Booking member : members) {
            if (!(hasTrades ? member instanceof Trade : member instanceof Adjustment || member instanceof Transfer)) {
                throw new InvalidCommandException("member " + member.id() + " has type " + member.getType()
                        + "; a group has only trades, or only adjustments and transfers");
            }
        }
    }

    public static Group of(Booking... members) {
        return new Group(List.of(members));
    }

    @Override
    public CommandType getType() {
        return CommandType.GROUP;
    }

    @Override
    public int getMinVersion() {
        int version = members.get(0) instanceof Trade ? 1 : 2;
        for (Booking member : members) {
            version = Math.max(version, member.getMinVersion());
        }
        return version;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeList(members, Booking::encodeMember);
    }

    static Group decodeBody(ByteReader reader) {
        return new Group(reader.readList(input -> Booking.decodeMember(input, Booking.class)));
    }
}
