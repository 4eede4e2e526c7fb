package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * An operator's change of the voters.
 *
 * @param replicaId 0 for {@link Kind#PREFER_SITE}
 * @param site empty except for {@link Kind#PREFER_SITE}, where an empty one ends the preference
 */
public record MembershipChange(Kind kind, int replicaId, String site) {
    /** The ordinal is the wire value. */
    public enum Kind {
        ADD_VOTER,
        REMOVE_VOTER,
        PREFER_SITE
    }

    public static MembershipChange addVoter(int learnerId) {
        return new MembershipChange(Kind.ADD_VOTER, learnerId, "");
    }

    public static MembershipChange removeVoter(int voterId) {
        return new MembershipChange(Kind.REMOVE_VOTER, voterId, "");
    }

    public static MembershipChange preferSite(String site) {
        return new MembershipChange(Kind.PREFER_SITE, 0, site);
    }

    void encode(ByteWriter writer) {
        writer.writeEnum(kind).writeVarLong(replicaId).writeString(site);
    }

    static MembershipChange decode(ByteReader reader) {
        return new MembershipChange(
                reader.readEnum(Kind.values()), reader.readVarInt(Integer.MAX_VALUE), reader.readString());
    }
}
