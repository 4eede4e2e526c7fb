package io.ruthven.client;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.LearnerAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one client. Derive them from {@link #DEFAULT}.
 *
 * @param timeout the longest wait without progress, after which a command is unknown and a query fails
 * @param replicaId the only replica to contact, or {@link #ANY_REPLICA}
 * @param maxPendingCommands the number of commands without a result at which submission blocks
 * @param historyToken a history that the cluster must contain, or null to accept the first cluster that answers
 * @param site if not null, the client contacts only the learners of this site
 */
public record ClientSettings(
        Duration timeout,
        int replicaId,
        int maxPendingCommands,
        @Nullable HistoryToken historyToken,
        @Nullable String site) {
    /** The replica ID that leaves the choice to the client. */
    public static final int ANY_REPLICA = 0;

    /** A timeout of 30 seconds, any replica and 65,536 pending commands. */
    public static final ClientSettings DEFAULT = new ClientSettings(Duration.ofSeconds(30), ANY_REPLICA, 65_536);

    public ClientSettings {
        if (timeout.isNegative() || timeout.isZero() || maxPendingCommands < 1) {
            throw new IllegalArgumentException(
                    "timeout " + timeout + " and maxPendingCommands " + maxPendingCommands + " must be positive");
        }
    }

    /** Creates settings without a history token. */
    public ClientSettings(Duration timeout, int replicaId, int maxPendingCommands) {
        this(timeout, replicaId, maxPendingCommands, null, null);
    }

    /** Returns a copy with another timeout. */
    public ClientSettings withTimeout(Duration timeout) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken, site);
    }

    /** Returns a copy that contacts only {@code replicaId}, whether or not it leads. */
    public ClientSettings withReplica(int replicaId) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken, site);
    }

    /** Returns a copy that contacts only the learners of {@code site}, and fails over among them. They accept no fills. */
    public ClientSettings withSite(@Nullable String site) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken, site);
    }

    /** Returns whether the client is restricted to one replica or one site. */
    public boolean isPinned() {
        return replicaId != ANY_REPLICA || site != null;
    }

    /** Returns the replicas of {@code config} that the client contacts, or throws {@link ConfigException} if there are none. */
    public List<Integer> selectReplicaIds(ClusterConfig config) {
        if (replicaId != ANY_REPLICA) {
            if (!config.hasAddress(replicaId) || config.isShard(replicaId)) {
                throw new ConfigException(
                        "replica " + replicaId + " is not one of " + config.getReplicaIds() + ", nor a learner");
            }
            return List.of(replicaId);
        }
        if (site == null) {
            return config.getReplicaIds();
        }
        List<Integer> learnerIds = config.getProperties().learners().stream()
                .filter(learner -> learner.site().equals(site))
                .map(LearnerAddress::getId)
                .toList();
        if (learnerIds.isEmpty()) {
            throw new ConfigException("the configuration has no learner in site " + site);
        }
        return learnerIds;
    }

    /** Returns a copy with another limit of pending commands. */
    public ClientSettings withMaxPendingCommands(int maxPendingCommands) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken, site);
    }

    /** Returns a copy with which every command, read and cut fails unless the cluster contains that history. */
    public ClientSettings withHistoryToken(@Nullable HistoryToken historyToken) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken, site);
    }
}
