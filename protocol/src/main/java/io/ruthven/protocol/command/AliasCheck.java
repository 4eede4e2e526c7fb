package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Declares that a group's execution may be booked under an alias: an ID that differs in one character, such as a FIX
 * Side code. For amendments, the aliases are those of their originals.
 *
 * @param codeIndex the index of that character in the ID's text
 * @param ownCodeIndex its index in a member's own ID, which differs only for an amendment
 * @param codes the equivalent characters, which may include the ID's own
 * @param orderHash identifies the execution's order, or {@link #UNKNOWN_ORDER}; its sign is the type of the order's ID
 * @param progressHash differs between two fills of one order, like their cumulative quantities; 0 if unknown
 * @param assumesSameOrder whether the booking that the group repeats or amends counts as its own order's if either
 *     order is unknown
 */
public record AliasCheck(
        int codeIndex, int ownCodeIndex, String codes, long orderHash, int progressHash, boolean assumesSameOrder) {
    public static final long UNKNOWN_ORDER = 0;
    private static final int MAX_CODE_COUNT = 8;

    public AliasCheck {
        Fields.checkRange("alias code count", codes.length(), 1, MAX_CODE_COUNT);
        for (int index = 0; index < codes.length(); index++) {
            Fields.checkRange("alias code", codes.charAt(index), '!', '~');
        }
    }

    /** Returns the identity that has aliases. */
    public static FillId getAliasedId(Booking booking) {
        return booking instanceof Amendment amendment ? amendment.originalId() : booking.id();
    }

    /** Returns the aliases of {@code id}, which is not among them. */
    public List<FillId> listAliases(FillId id) {
        List<FillId> aliases = new ArrayList<>(codes.length());
        for (int index = 0; index < codes.length(); index++) {
            if (codes.charAt(index) != getCode(id)) {
                aliases.add(replaceCode(id, codes.charAt(index)));
            }
        }
        return aliases;
    }

    /** Returns the aliases of the identity of {@code member} itself. */
    public List<FillId> listOwnAliases(Booking member) {
        return new AliasCheck(ownCodeIndex, ownCodeIndex, codes, orderHash, progressHash, assumesSameOrder)
                .listAliases(member.id());
    }

    /** Returns whether both orders are known by the same type of ID, and differ. */
    public boolean contradictsOrder(long otherOrderHash) {
        return orderHash != otherOrderHash && Long.signum(orderHash) == Long.signum(otherOrderHash);
    }

    public AliasCheck withoutAssumedOrder() {
        return new AliasCheck(codeIndex, ownCodeIndex, codes, orderHash, progressHash, false);
    }

    public char getCode(FillId id) {
        return id.text().charAt(codeIndex);
    }

    public FillId replaceCode(FillId id, char code) {
        char[] text = id.text().toCharArray();
        text[codeIndex] = code;
        return new FillId(id.tradeDate(), id.source(), new String(text));
    }

    void checkMembers(List<? extends Booking> members) {
        boolean hasFills = members.get(0) instanceof Fill;
        for (Booking member : members) {
            if (!(hasFills ? member instanceof Fill : member instanceof Amendment)) {
                throw new InvalidCommandException("member " + member.id() + " has type " + member.getType()
                        + "; a group with aliases has only fills or only amendments");
            }
            Fields.checkRange(
                    "alias code index",
                    codeIndex,
                    0,
                    getAliasedId(member).text().length() - 1L);
            Fields.checkRange(
                    "own alias code index", ownCodeIndex, 0, member.id().text().length() - 1L);
        }
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(codeIndex).writeVarLong(ownCodeIndex).writeString(codes);
        writer.writeLong(orderHash).writeInt(progressHash).writeBoolean(assumesSameOrder);
    }

    static AliasCheck decode(ByteReader reader) {
        return new AliasCheck(
                reader.readVarInt(FillId.MAX_TEXT_LENGTH),
                reader.readVarInt(FillId.MAX_TEXT_LENGTH),
                reader.readString(),
                reader.readLong(),
                reader.readInt(),
                reader.readBoolean());
    }
}
