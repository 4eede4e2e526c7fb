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
 * @param waitingFor what a replica that does not serve is waiting for; otherwise empty
 * @param stateMachineVersion the version that is active at {@code appliedPosition}; absent in protocol version 1
 * @param health null in protocol version 1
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
        String waitingFor,
        int stateMachineVersion,
        @Nullable ClusterHealth health)
        implements Response {

    /** The ordinal is the wire value. */
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        /** Counts toward no majority and answers no client. */
        RECOVERING,
        /** Counts toward a majority, but answers no client until its state has caught up with the log. */
        REPLAYING,
        /** Answers clients, and counts toward no majority. Until it has caught up, a learner is RECOVERING. */
        LEARNER,
        /** A shard server. It serves new cuts of all its slices unless it is waiting for something. */
        SHARD;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean isServing() {
        return role == Role.SHARD ? waitingFor.isEmpty() : role != Role.RECOVERING && role != Role.REPLAYING;
    }

    @Override
    public void encodeFields(ByteWriter writer) {
        writer.writeByte(replicaId).writeBoolean(clusterId != null);
        if (clusterId != null) {
            writer.writeUuid(clusterId);
        }
        writer.writeUuid(incarnation).writeEnum(role).writeBoolean(damaged);
        writer.writeVarLong(term).writeByte(leaderId);
        writer.writeVarLong(commitIndex).writeVarLong(appliedIndex);
        writer.writeVarLong(appliedPosition).writeVarLong(checkpointPosition).writeString(waitingFor);
        if (health != null) {
            health.encode(writer.writeVarLong(stateMachineVersion));
        }
    }

    @Override
    public ReplicaStatus downgradeTo(int protocolVersion) {
        return new ReplicaStatus(
                replicaId,
                clusterId,
                incarnation,
                role == Role.LEARNER || role == Role.SHARD ? Role.FOLLOWER : role,
                damaged,
                term,
                leaderId,
                commitIndex,
                appliedIndex,
                appliedPosition,
                checkpointPosition,
                waitingFor,
                1,
                null);
    }

    static ReplicaStatus decode(ByteReader reader) {
        return new ReplicaStatus(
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
                reader.readString(),
                reader.getRemaining() > 0 ? reader.readVarInt(Integer.MAX_VALUE) : 1,
                reader.hasRemaining() ? ClusterHealth.decode(reader) : null);
    }
}
