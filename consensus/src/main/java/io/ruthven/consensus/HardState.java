package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a voter persists besides its log. It is replaced atomically.
 *
 * @param clusterId null until the voter is bootstrapped or learns the ID from a peer
 * @param votedFor the candidate that received this voter's vote in {@code term}
 * @param damaged whether the disk was found empty or corrupt and the voter has not been ACTIVE and repaired since
 * @param resumeLocation where the {@link ResumeRecord} of the voter's last committed JOIN was kept, if anywhere
 */
public record HardState(
        int nodeId,
        List<Integer> voterIds,
        @Nullable UUID clusterId,
        long term,
        @Nullable Incarnation votedFor,
        boolean damaged,
        @Nullable UUID resumeLocation) {
    /** Creates the state of a voter that has never kept a {@link ResumeRecord}. */
    public HardState(
            int nodeId,
            List<Integer> voterIds,
            @Nullable UUID clusterId,
            long term,
            @Nullable Incarnation votedFor,
            boolean damaged) {
        this(nodeId, voterIds, clusterId, term, votedFor, damaged, null);
    }

    public HardState withDamaged(boolean newDamaged) {
        return new HardState(nodeId, voterIds, clusterId, term, votedFor, newDamaged, resumeLocation);
    }

    public HardState withClusterId(UUID newClusterId) {
        return new HardState(nodeId, voterIds, newClusterId, term, votedFor, damaged, resumeLocation);
    }

    HardState withVote(long newTerm, @Nullable Incarnation newVotedFor) {
        return new HardState(nodeId, voterIds, clusterId, newTerm, newVotedFor, damaged, resumeLocation);
    }

    HardState withResumeLocation(@Nullable UUID newLocation) {
        return new HardState(nodeId, voterIds, clusterId, term, votedFor, damaged, newLocation);
    }

    public void encode(ByteWriter writer) {
        writer.writeInt(nodeId).writeList(voterIds, (voterId, output) -> output.writeInt(voterId));
        writer.writeBoolean(clusterId != null);
        if (clusterId != null) {
            writer.writeUuid(clusterId);
        }
        writer.writeLong(term).writeBoolean(votedFor != null);
        if (votedFor != null) {
            votedFor.encode(writer);
        }
        writer.writeBoolean(damaged);
        // Release 0.1.0 neither writes nor reads the rest.
        writer.writeBoolean(resumeLocation != null);
        if (resumeLocation != null) {
            writer.writeUuid(resumeLocation);
        }
    }

    public static HardState decode(ByteReader reader) {
        return new HardState(
                reader.readInt(),
                reader.readList(ByteReader::readInt),
                reader.readBoolean() ? reader.readUuid() : null,
                reader.readLong(),
                reader.readBoolean() ? Incarnation.decode(reader) : null,
                reader.readBoolean(),
                reader.hasRemaining() && reader.readBoolean() ? reader.readUuid() : null);
    }
}
