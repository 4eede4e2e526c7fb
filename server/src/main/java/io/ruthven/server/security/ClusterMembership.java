package io.ruthven.server.security;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The cluster to which a replica belongs, as handshakes need it. Thread-safe. */
public interface ClusterMembership {
    /** Returns null while the disk belongs to no cluster. */
    @Nullable
    UUID getClusterId();

    /** Returns null while Raft may still adopt a peer's cluster ID. */
    @Nullable
    UUID getFinalClusterId();

    /** Reports that the consensus connection of {@code replicaId} was refused for its cluster ID. */
    void onClusterMismatch(int replicaId);
}
