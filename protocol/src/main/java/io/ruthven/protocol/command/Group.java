package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Trades, or else adjustments and transfers, that apply at one log position, all or none, with one result.
 *
 * @param aliasCheck needs state machine version 3
 */
public record Group(
        List<? extends Booking> members, @Nullable AliasCheck aliasCheck) implements Command {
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
        if (aliasCheck != null) {
            aliasCheck.checkMembers(members);
        }
    }

    public Group(List<? extends Booking> members) {
        this(members, null);
    }

    public static Group of(Booking... members) {
        return new Group(List.of(members));
    }

    @Override
    public CommandType getType() {
        return aliasCheck == null ? CommandType.GROUP : CommandType.ALIASED_GROUP;
    }

    @Override
    public int getMinVersion() {
        int version = members.get(0) instanceof Trade ? getType().getMinVersion() : 2;
        for (Booking member : members) {
            version = Math.max(version, member.getMinVersion());
        }
        return version;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeList(members, Booking::encodeMember);
        if (aliasCheck != null) {
            aliasCheck.encode(writer);
        }
    }

    static Group decodeBody(ByteReader reader, boolean hasAliasCheck) {
        return new Group(
                reader.readList(input -> Booking.decodeMember(input, Booking.class)),
                hasAliasCheck ? AliasCheck.decode(reader) : null);
    }
}
