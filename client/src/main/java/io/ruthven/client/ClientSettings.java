package io.ruthven.client;

import java.time.Duration;

/**
 * The limits of one client.
 *
 * @param timeout the longest wait without progress, after which a command is unknown and a query fails
 * @param replicaId the only replica to contact, or {@link #ANY_REPLICA}
 * @param maxPendingCommands the number of commands without a result at which submission blocks
 */
public record ClientSettings(Duration timeout, int replicaId, int maxPendingCommands) {
    public static final int ANY_REPLICA = 0;
    public static final ClientSettings DEFAULT = new ClientSettings(Duration.ofSeconds(30), ANY_REPLICA, 65_536);

    public ClientSettings {
        if (timeout.isNegative() || timeout.isZero() || maxPendingCommands < 1) {
            throw new IllegalArgumentException(
                    "timeout " + timeout + " and maxPendingCommands " + maxPendingCommands + " must be positive");
        }
    }

    public ClientSettings withTimeout(Duration timeout) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands);
    }

    public ClientSettings withReplica(int replicaId) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands);
    }

    public ClientSettings withMaxPendingCommands(int maxPendingCommands) {
        return new ClientSettings(timeout, replicaId, maxPendingCommands);
    }
}
