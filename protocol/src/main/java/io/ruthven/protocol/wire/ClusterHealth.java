package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One replica's assessment of the cluster, from its own status and those of its peers.
 *
 * @param action the one thing that an operator should do now; empty if all voters are healthy
 */
public record ClusterHealth(Availability availability, String action, List<Voter> voters) {
    /** Whether fills are accepted, or why not. The ordinal is the wire value. */
    public enum Availability {
        ACCEPTS_FILLS,
        NOT_BOOTSTRAPPED,
        NO_QUORUM,
        NO_LEADER,
        LEADER_REPLAYING,
        DISK_FULL,
        MEMORY_FULL
    }

    /** The most severe problem of a voter. The ordinal is the wire value. */
    public enum Condition {
        HEALTHY,
        SLOW_DISK,
        SLOW_CPU,
        SLOW_LINK,
        LAGGING,
        DISK_FULL,
        MEMORY_FULL,
        CATCHING_UP,
        UNREACHABLE;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * The health of one voter.
     *
     * @param lagMs for how long the voter has known of a committed entry that it has not yet stored and applied
     * @param isSafeToStop whether the other voters would continue at once, and as well as with this one
     * @param isSafeToReplace whether its disk may be discarded, because every other voter serves and has every file
     */
    public record Voter(int id, Condition condition, long lagMs, boolean isSafeToStop, boolean isSafeToReplace) {
        private void encode(ByteWriter writer) {
            writer.writeByte(id)
                    .writeEnum(condition)
                    .writeVarLong(lagMs)
                    .writeBoolean(isSafeToStop)
                    .writeBoolean(isSafeToReplace);
        }

        private static Voter decode(ByteReader reader) {
            return new Voter(
                    reader.readUnsignedByte(),
                    reader.readEnum(Condition.values()),
                    reader.readVarLong(),
                    reader.readBoolean(),
                    reader.readBoolean());
        }
    }

    public boolean acceptsFills() {
        return availability == Availability.ACCEPTS_FILLS;
    }

    /** Returns why fills are refused, such as {@code disk_full}, or null if they are accepted. */
    public @Nullable String getReason() {
        return acceptsFills() ? null : availability.name().toLowerCase(Locale.ROOT);
    }

    public Optional<Voter> findVoter(int id) {
        return voters.stream().filter(voter -> voter.id == id).findFirst();
    }

    void encode(ByteWriter writer) {
        writer.writeEnum(availability).writeString(action).writeList(voters, Voter::encode);
    }

    static ClusterHealth decode(ByteReader reader) {
        return new ClusterHealth(
                reader.readEnum(Availability.values()), reader.readString(), reader.readList(Voter::decode));
    }
}
