package io.ruthven.loadgen.cluster;

import java.nio.file.Path;
import java.util.Optional;

/** Controls the replica processes of a cluster on this machine. Each method returns when its effect is complete. */
public interface LocalReplicas {
    Optional<ProcessHandle> findProcess(int replicaId);

    Path getDataDirectory(int replicaId);

    void startReplica(int replicaId);

    /** Sends SIGTERM. */
    void stopReplica(int replicaId);

    /** Sends SIGKILL. */
    void killReplica(int replicaId);

    void deleteDataDirectory(int replicaId);
}
