package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a voter persists besides its log. It is replaced atomically.
 *
 * @param voterIds the list of the bootstrap; empty if the replica joined later and no leader has vouched for one
 * @param clusterId null until the voter is bootstrapped or learns the ID from a peer
 * @param votedFor the candidate that received this voter's vote in {@code term}
 * @param damaged whether the disk was found empty or corrupt and the voter has not been ACTIVE and repaired since
 * @param resumeLocation where the {@link ResumeRecord} of the voter's last committed JOIN was kept, if anywhere
 * @param membership the last committed VOTERS entry that the replica knows. {@link #encode} omits it
 */
public record HardState(
        int nodeId,
        List<Integer> voterIds,
        @Nullable UUID clusterId,
        long term,
        @Nullable Incarnation votedFor,
        boolean damaged,
        @Nullable UUID resumeLocation,
        @Nullable Membership membership) {
    /** Creates the state of a voter that has never kept a {@link ResumeRecord}. */
    public HardState(
            int nodeId,
            List<Integer> voterIds,
            @Nullable UUID clusterId,
            long term,
            @Nullable Incarnation votedFor,
            boolean damaged) {
        this(nodeId, voterIds, clusterId, term, votedFor, damaged, null, null);
    }

    public HardState withDamaged(boolean newDamaged) {
        return new HardState(nodeId, voterIds, clusterId, term, votedFor, newDamaged, resumeLocation, membership);
    }

    public HardState withClusterId(UUID newClusterId) {
        return new HardState(nodeId, voterIds, newClusterId, term, votedFor, damaged, resumeLocation, membership);
    }

    HardState withVote(long newTerm, @Nullable Incarnation newVotedFor) {
        return new HardState(nodeId, voterIds, clusterId, newTerm, newVotedFor, damaged, resumeLocation, membership);
    }

    HardState withResumeLocation(@Nullable UUID newLocation) {
        return new HardState(nodeId, voterIds, clusterId, term, votedFor, damaged, newLocation, membership);
    }

    public HardState withVoterIds(List<Integer> newVoterIds) {
        return new HardState(nodeId, newVoterIds, clusterId, term, votedFor, damaged, resumeLocation, membership);
    }

    /** Returns this instance unless {@code committed} is a later list of this cluster. */
    public HardState withMembership(Membership committed) {
        return isLaterList(committed)
                ? new HardState(nodeId, voterIds, clusterId, term, votedFor, damaged, resumeLocation, committed)
                : this;
    }

    /** V1: returns the list of the last VOTERS entry in {@code log}, or else of this state, or else of the bootstrap. */
    public Membership findMembership(RaftLog log) {
        LogEntry entry = log.findLastVotersEntry();
        Membership logged = entry == null ? null : Membership.decodeEntry(entry);
        if (logged != null && isLaterList(logged)) {
            return logged;
        }
        return membership != null ? membership : Membership.ofBootstrap(voterIds);
    }

    private boolean isLaterList(Membership other) {
        return other.clusterId().equals(clusterId) && (membership == null || other.index() > membership.index());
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
                reader.hasRemaining() && reader.readBoolean() ? reader.readUuid() : null,
                null);
    }
}
