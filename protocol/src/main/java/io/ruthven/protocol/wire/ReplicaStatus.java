package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of itself.
 *
 * @param clusterId null while the disk belongs to no cluster
 * @param incarnation the random ID of this process start
 * @param leaderId 0 if no leader is known
 * @param waitingFor what a replica that does not serve is waiting for and what an operator can do; otherwise empty
 */
public record ReplicaStatus(
        int replicaId,
        @Nullable UUID clusterId,
        UUID incarnation,
        Role role,
        boolean damaged,
        long term,
        int leaderId,
        long commitIndex,
        long appliedIndex,
        long appliedPosition,
        long checkpointPosition,
        String waitingFor)
        implements Response {
    /** REPLAYING is sent as RECOVERING with this text prefix, because clients refuse an unknown role or field. */
    private static final String REPLAYING_PREFIX = "replaying; ";

    /** The ordinal is the wire value. */
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        /** Counts toward no majority and answers no client. */
        RECOVERING,
        /** Counts toward a majority, but answers no client until its state has caught up with the log. */
        REPLAYING;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean isServing() {
        return role != Role.RECOVERING && role != Role.REPLAYING;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
        writer.writeByte(replicaId).writeBoolean(clusterId != null);
        if (clusterId != null) {
            writer.writeUuid(clusterId);
        }
        boolean isReplaying = role == Role.REPLAYING;
        writer.writeUuid(incarnation)
                .writeEnum(isReplaying ? Role.RECOVERING : role)
                .writeBoolean(damaged);
        writer.writeVarLong(term).writeByte(leaderId);
        writer.writeVarLong(commitIndex).writeVarLong(appliedIndex);
        writer.writeVarLong(appliedPosition).writeVarLong(checkpointPosition);
        writer.writeString(isReplaying ? REPLAYING_PREFIX + waitingFor : waitingFor);
    }

    static ReplicaStatus decode(ByteReader reader) {
        ReplicaStatus status = new ReplicaStatus(
                reader.readUnsignedByte(),
                reader.readBoolean() ? reader.readUuid() : null,
                reader.readUuid(),
                reader.readEnum(Role.values()),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readUnsignedByte(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString());
        boolean isReplaying = status.role == Role.RECOVERING && status.waitingFor.startsWith(REPLAYING_PREFIX);
        return isReplaying ? status.toReplaying() : status;
    }

    private ReplicaStatus toReplaying() {
        return new ReplicaStatus(
                replicaId,
                clusterId,
                incarnation,
                Role.REPLAYING,
                damaged,
                term,
                leaderId,
                commitIndex,
                appliedIndex,
                appliedPosition,
                checkpointPosition,
                waitingFor.substring(REPLAYING_PREFIX.length()));
    }
}
