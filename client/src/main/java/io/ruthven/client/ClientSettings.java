package io.ruthven.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one client. Derive them from {@link #DEFAULT}.
 *
 * @param timeout the longest wait without progress, after which a command is unknown and a query fails
 * @param replicaId the only replica to contact, or {@link #ANY_REPLICA}
 * @param maxPendingCommands the number of commands without a result at which submission blocks
 * @param historyToken a history that the cluster must contain, or null to accept the first cluster that answers
 */
public record ClientSettings(
        Duration timeout,
        int replicaId,
        int maxPendingCommands,
        @Nullable HistoryToken historyToken) {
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
        this(timeout, replicaId, maxPendingCommands, null);
    }

    /** Returns a copy with another timeout. */
    public ClientSettings withTimeout(Duration timeout) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken);
    }

    /** Returns a copy that contacts only {@code replicaId}, whether or not it leads. */
    public ClientSettings withReplica(int replicaId) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken);
    }

    /** Returns a copy with another limit of pending commands. */
    public ClientSettings withMaxPendingCommands(int maxPendingCommands) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken);
    }

    /** Returns a copy with which every command, read and cut fails unless the cluster contains that history. */
    public ClientSettings withHistoryToken(@Nullable HistoryToken historyToken) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands, historyToken);
    }
}
