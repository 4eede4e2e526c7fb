package io.ruthven.consensus;

import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Admits one leader's changes of the {@link Membership}. Each {@code try} method appends its change and returns an empty
 * string, or else returns what the change waits for. It throws {@link IllegalArgumentException} if waiting is pointless.
 */
public final class VoterChanges {
    private final RaftContext context;
    private final Leader leader;

    /** By ID, the state of the connected incarnation in its last acceptance of this leader's log. */
    private final @Nullable VoterState[] states = new VoterState[Membership.ID_COUNT];

    VoterChanges(RaftContext context, Leader leader) {
        this.context = context;
        this.leader = leader;
    }

    void recordState(int peerId, @Nullable VoterState state) {
        states[peerId] = state;
    }

    /** Returns whether the current list has committed, and with it an entry of this term. */
    public boolean isCommitted() {
        return context.committed.getCommitIndex() >= getRequiredIndex();
    }

    /** Returns the voters that are not ACTIVE, or have not stored both the current list and an entry of this term. */
    public List<Integer> listUnsettledIds() {
        return Arrays.stream(context.voters.getIds())
                .filter(id -> leader.getActiveDurableIndex(id) < getRequiredIndex())
                .boxed()
                .toList();
    }

    /** V4: adds the connected incarnation of {@code replicaId}, which follows this leader without being a voter. */
    public String tryAddVoter(int replicaId) {
        Membership current = context.voters.getMembership();
        if (current.hasVoter(replicaId)) {
            throw new IllegalArgumentException("replica " + replicaId + " is already a voter");
        }
        current.checkAddition(replicaId);
        UUID incarnation = context.messenger.getIncarnation(replicaId);
        if (incarnation == null || !isCurrent(replicaId) || states[replicaId] == VoterState.DAMAGED) {
            return "replica " + replicaId + " to catch up with the leader";
        }
        return tryAppend(current.withVoter(getClusterId(), getNextIndex(), new Incarnation(replicaId, incarnation)));
    }

    public String tryRemoveVoter(int replicaId) {
        Membership current = context.voters.getMembership();
        current.checkRemoval(replicaId);
        if (replicaId == context.voters.getOwnId()) {
            return "a transfer of the leadership";
        }
        return tryAppend(current.withoutVoter(getClusterId(), getNextIndex(), replicaId));
    }

    public String tryPreferSite(String site) {
        return tryAppend(context.voters.getMembership().withPreferredSite(getClusterId(), getNextIndex(), site));
    }

    private String tryAppend(Membership next) {
        if (!isCommitted()) {
            return "the commit of the previous change, or of the leader's first entry";
        }
        if (leader.isTransferring()) {
            return "the transfer of the leadership";
        }
        for (Membership list : List.of(context.voters.getMembership(), next)) {
            List<Integer> activeIds = list.voterIds().stream()
                    .filter(id -> id == next.addedId() || isActive(id))
                    .toList();
            if (activeIds.size() < list.getMajority()) {
                return "a current majority of the voters " + list.voterIds() + "; only " + activeIds + " are current";
            }
        }
        ByteWriter payload = new ByteWriter();
        next.encode(payload);
        leader.appendEntry(EntryType.VOTERS, payload.toByteArray());
        return "";
    }

    private boolean isActive(int id) {
        return id == context.voters.getOwnId()
                ? context.getCountedState() == VoterState.ACTIVE
                : isCurrent(id) && states[id] == VoterState.ACTIVE;
    }

    private boolean isCurrent(int peerId) {
        return states[peerId] != null && context.servingPeers.get(peerId) && leader.isResponding(peerId);
    }

    private long getRequiredIndex() {
        return Math.max(
                leader.getTermStartIndex(), context.voters.getMembership().index());
    }

    private long getNextIndex() {
        return context.log.getLastIndex() + 1;
    }

    private UUID getClusterId() {
        return Objects.requireNonNull(context.persistent.getClusterId());
    }
}
