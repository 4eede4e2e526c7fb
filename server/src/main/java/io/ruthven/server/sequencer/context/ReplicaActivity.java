package io.ruthven.server.sequencer.context;

/** A sample of the sequencer's role and load, for other threads. {@code submissionCount} counts from the start. */
public record ReplicaActivity(
        boolean isServing, boolean isLeader, boolean isConnectedToAllPeers, long submissionCount, long commitIndex) {
    public static final ReplicaActivity STARTING = new ReplicaActivity(false, false, false, 0, 0);
}
