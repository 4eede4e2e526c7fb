package io.ruthven.server.sequencer.peer;

import io.ruthven.consensus.Membership;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.VoterChanges;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.PeerStatus;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Takes a {@link MembershipChange} one step further at each request. It keeps no state, so the request may be repeated
 * at any later leader. Its checks protect availability; those for safety are in {@link VoterChanges}.
 */
public final class MembershipChanger {
    private static final String DISTRIBUTION_HINT = "; distribute the configuration and the credential registry";

    /** While a voter is dead, every commit from the addition on waits for the new one. */
    private static final long MAX_NEW_VOTER_LAG_MS = 100;

    private final SequencerEnvironment environment;
    private final RaftNode raft;
    private final Peers peers;

    public MembershipChanger(SequencerEnvironment environment, RaftNode raft, Peers peers) {
        this.environment = environment;
        this.raft = raft;
        this.peers = peers;
    }

    /** Throws {@link IllegalArgumentException} if the change can never succeed. */
    public Response advanceChange(MembershipChange change) {
        VoterChanges changes = raft.findVoterChanges();
        if (changes == null) {
            return new Failure(ErrorCode.NOT_LEADER, "this replica is not the leader");
        }
        String wait;
        if (isAppended(change)) {
            if (changes.isCommitted()) {
                return new Response.Done();
            }
            wait = "";
        } else if (!raft.isServing()) {
            wait = "the leader to replay its log";
        } else {
            requireActiveVersion();
            wait = switch (change.kind()) {
                case ADD_VOTER -> tryAddVoter(changes, change.replicaId());
                case REMOVE_VOTER -> tryRemoveVoter(changes, change.replicaId());
                case PREFER_SITE -> tryPreferSite(changes, change.site());
            };
        }
        return new Failure(ErrorCode.UNAVAILABLE, "the change waits for " + (wait.isEmpty() ? "its commit" : wait));
    }

    private boolean isAppended(MembershipChange change) {
        Membership membership = raft.getMembership();
        return switch (change.kind()) {
            case ADD_VOTER -> membership.hasVoter(change.replicaId());
            case REMOVE_VOTER -> membership.removedIds().contains(change.replicaId());
            case PREFER_SITE -> membership.preferredSite().equals(change.site());
        };
    }

    private void requireActiveVersion() {
        int version = environment.log().getFormatVersion();
        if (!Feature.VOTER_CHANGES.isActiveIn(version)) {
            throw new IllegalArgumentException("a change of the voters needs state machine version "
                    + Feature.VOTER_CHANGES.getMinVersion() + ", but version " + version
                    + " is active; upgrade every voter");
        }
    }

    private String tryAddVoter(VoterChanges changes, int replicaId) {
        raft.getMembership().checkAddition(replicaId);
        if (environment.config().isShard(replicaId)) {
            throw new IllegalArgumentException("replica " + replicaId + " is a shard server, not a learner");
        }
        if (!environment.config().hasAddress(replicaId)
                || !environment.hasVoterCredential().test(replicaId)) {
            return "the leader to know the address of replica " + replicaId + " and its credential of role replica"
                    + DISTRIBUTION_HINT;
        }
        PeerStatus status = peers.inviteReplica(replicaId).orElse(null);
        if (status == null) {
            return "a connection to replica " + replicaId;
        }
        if (status.supportedVersion() < environment.log().getFormatVersion()) {
            throw new IllegalArgumentException("replica " + replicaId + " supports only state machine version "
                    + status.supportedVersion() + "; upgrade it");
        }
        List<Integer> unlinkedIds = peers.assessHealth().statuses().keySet().stream()
                .filter(voterId -> status.findLink(voterId).isEmpty())
                .sorted()
                .toList();
        if (!unlinkedIds.isEmpty()) {
            return "connections between replica " + replicaId + " and the voters " + unlinkedIds + DISTRIBUTION_HINT;
        }
        if (status.health().lagMs() > MAX_NEW_VOTER_LAG_MS) {
            return "replica " + replicaId + " to catch up; it lags by "
                    + status.health().lagMs() + " ms";
        }
        return changes.tryAddVoter(replicaId);
    }

    private String tryRemoveVoter(VoterChanges changes, int replicaId) {
        String wait = changes.tryRemoveVoter(replicaId);
        if (replicaId == environment.replicaId() && raft.canPropose() && changes.isCommitted()) {
            peers.transferToBestSuccessor();
        }
        return wait;
    }

    private String tryPreferSite(VoterChanges changes, String site) {
        Set<String> sites =
                new TreeSet<>(peers.findSites(raft.getMembership().voterIds()).values());
        if (!site.isEmpty() && !sites.contains(site)) {
            throw new IllegalArgumentException("no voter is in site '" + site + "'; the voters' sites are " + sites);
        }
        return changes.tryPreferSite(site);
    }
}
