package io.ruthven.cli.bench;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.loadgen.cluster.LocalReplicas;
import java.nio.file.Path;
import java.util.Optional;

/** Lets the load generator control the processes of a local cluster. */
record LocalClusterReplicas(LocalCluster cluster) implements LocalReplicas {
    @Override
    public Optional<ProcessHandle> findProcess(int replicaId) {
        LocalReplica replica = cluster.getReplica(replicaId);
        return replica.isRunning() ? ProcessHandle.of(replica.getPid()) : Optional.empty();
    }

    @Override
    public Path getDataDirectory(int replicaId) {
        return cluster.getReplica(replicaId).getDataDirectory();
    }

    @Override
    public void startReplica(int replicaId) {
        cluster.getReplica(replicaId).start();
    }

    @Override
    public void stopReplica(int replicaId) {
        cluster.getReplica(replicaId).stop();
    }

    @Override
    public void killReplica(int replicaId) {
        cluster.getReplica(replicaId).kill();
    }

    @Override
    public void deleteDataDirectory(int replicaId) {
        TemporaryDirectory.deleteRecursively(getDataDirectory(replicaId));
    }
}
