package io.ruthven.server.sequencer;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.consensus.Membership;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterDirectory.Server;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the directory that this replica sends to its sessions. A voter lists only the learners and shard servers of its
 * own configuration, so one that the operator has deleted there disappears. A learner passes on what its source lists.
 */
final class DirectoryPublisher {
    private final ClusterConfig config;
    private final ReplicaNode node;
    private @Nullable Membership membership;
    private @Nullable ClusterProperties properties;
    private @Nullable ClusterDirectory upstream;
    private @Nullable ClusterDirectory published;

    DirectoryPublisher(ClusterConfig config, ReplicaNode node) {
        this.config = config;
        this.node = node;
    }

    /** Returns the directory if it differs from the last one returned, or else null. */
    @SuppressWarnings(
            "ReferenceEquality") // It runs in every poll, and each source keeps its instance until it changes.
    @Nullable
    ClusterDirectory pollChange() {
        ClusterDirectory currentUpstream = node.getRole().findSourceDirectory();
        if (membership == node.getMembership() && properties == config.getProperties() && upstream == currentUpstream) {
            return null;
        }
        membership = node.getMembership();
        properties = config.getProperties();
        upstream = currentUpstream;
        ClusterDirectory roles = upstream != null && upstream.membershipIndex() >= membership.index()
                ? upstream
                : describeOwnList(membership);
        ClusterDirectory directory = new ClusterDirectory(
                roles.membershipIndex(),
                roles.voterIds(),
                roles.removedIds(),
                roles.preferredSite(),
                config.listConfiguredServers(roles));
        if (directory.voterIds().isEmpty() || directory.equals(published)) {
            return null;
        }
        published = directory;
        config.learnDirectory(directory);
        return directory;
    }

    /** A former learner may know some voters' addresses only from its source. */
    private ClusterDirectory describeOwnList(Membership own) {
        List<Server> learnedVoters = published == null
                ? List.of()
                : published.servers().stream()
                        .filter(server -> server.kind() == ClusterDirectory.Kind.VOTER)
                        .toList();
        return new ClusterDirectory(own.index(), own.voterIds(), own.removedIds(), own.preferredSite(), learnedVoters);
    }
}
