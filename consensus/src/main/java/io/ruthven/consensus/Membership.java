package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The voter list from one log index on. The rules V1 to V10 that comments cite are in docs/voters.md.
 *
 * @param clusterId the cluster that logged it. A restored checkpoint may hold the list of an earlier one, which is void
 * @param index of the VOTERS entry; 0 for the list of the bootstrap
 * @param voterIds ascending; empty if the replica knows no list
 * @param removedIds the former voters, whose IDs are never used again
 * @param promotions the incarnation with which each voter was added, unless it was a voter at the bootstrap
 * @param addedId the voter that this entry adds, or {@link RaftNode#NO_NODE}
 * @param preferredSite where the leader should be, or empty. No quorum depends on it
 */
public record Membership(
        UUID clusterId,
        long index,
        List<Integer> voterIds,
        List<Integer> removedIds,
        List<Incarnation> promotions,
        int addedId,
        String preferredSite) {
    /** The wire format has one byte for a replica ID. */
    public static final int ID_COUNT = 256;

    /** The number of old disks that a list tolerates must be below the size of every earlier list. */
    public static final int MIN_VOTER_COUNT = 3;

    public static final int MAX_VOTER_COUNT = 6;

    /** Returns the list that a cluster has until it logs one. */
    public static Membership ofBootstrap(List<Integer> voterIds) {
        return new Membership(
                new UUID(0, 0), 0, voterIds.stream().sorted().toList(), List.of(), List.of(), RaftNode.NO_NODE, "");
    }

    /** Returns whether a VOTERS entry holds this list. */
    public boolean isLogged() {
        return index > 0;
    }

    public boolean hasVoter(int replicaId) {
        return voterIds.contains(replicaId);
    }

    public int getMajority() {
        return voterIds.size() / 2 + 1;
    }

    /** Returns f, the number of failures that the list is meant to tolerate. */
    public int getToleratedCount() {
        return Math.max(0, voterIds.size() - 1) / 2;
    }

    /** Throws {@link IllegalArgumentException} if V2 or V7 forbids the addition of {@code replicaId}. */
    public void checkAddition(int replicaId) {
        checkChangeable();
        if (removedIds.contains(replicaId)) {
            throw new IllegalArgumentException(
                    "replica " + replicaId + " was a voter before; add a learner with an ID that was never used");
        }
        if (voterIds.size() >= MAX_VOTER_COUNT) {
            throw new IllegalArgumentException(
                    "the cluster has " + voterIds.size() + " voters, and the limit is " + MAX_VOTER_COUNT);
        }
    }

    /** Throws {@link IllegalArgumentException} if V2 forbids the removal of {@code replicaId}. */
    public void checkRemoval(int replicaId) {
        checkChangeable();
        if (!hasVoter(replicaId)) {
            throw new IllegalArgumentException("replica " + replicaId + " is not one of the voters " + voterIds);
        }
        if (voterIds.size() == MIN_VOTER_COUNT) {
            throw new IllegalArgumentException("at least " + MIN_VOTER_COUNT + " voters must remain; add a voter before"
                    + " you remove replica " + replicaId);
        }
    }

    Membership withVoter(UUID ownClusterId, long entryIndex, Incarnation added) {
        return new Membership(
                ownClusterId,
                entryIndex,
                Stream.concat(voterIds.stream(), Stream.of(added.nodeId()))
                        .sorted()
                        .toList(),
                removedIds,
                Stream.concat(promotions.stream(), Stream.of(added)).toList(),
                added.nodeId(),
                preferredSite);
    }

    Membership withoutVoter(UUID ownClusterId, long entryIndex, int removedId) {
        return new Membership(
                ownClusterId,
                entryIndex,
                voterIds.stream().filter(id -> id != removedId).toList(),
                Stream.concat(removedIds.stream(), Stream.of(removedId)).toList(),
                promotions.stream().filter(added -> added.nodeId() != removedId).toList(),
                RaftNode.NO_NODE,
                preferredSite);
    }

    Membership withPreferredSite(UUID ownClusterId, long entryIndex, String site) {
        return new Membership(ownClusterId, entryIndex, voterIds, removedIds, promotions, RaftNode.NO_NODE, site);
    }

    /** Returns the incarnation for which this entry is the JOIN, or null. */
    @Nullable
    Incarnation findAddition() {
        return promotions.stream()
                .filter(added -> added.nodeId() == addedId)
                .findFirst()
                .orElse(null);
    }

    public void encode(ByteWriter writer) {
        writer.writeUuid(clusterId)
                .writeVarLong(index)
                .writeList(voterIds, (id, output) -> output.writeByte(id))
                .writeList(removedIds, (id, output) -> output.writeByte(id))
                .writeList(promotions, Incarnation::encode)
                .writeVarLong(addedId + 1L)
                .writeString(preferredSite);
    }

    public static Membership decode(ByteReader reader) {
        return new Membership(
                reader.readUuid(),
                reader.readVarLong(),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readList(Incarnation::decode),
                reader.readVarInt(ID_COUNT) - 1,
                reader.readString());
    }

    /** Decodes a VOTERS entry. */
    public static Membership decodeEntry(LogEntry entry) {
        return decode(new ByteReader(entry.payload()));
    }

    private void checkChangeable() {
        if (voterIds.size() < MIN_VOTER_COUNT) {
            throw new IllegalArgumentException(
                    "a cluster of one voter cannot change its voters; restore its backup on three");
        }
    }
}
