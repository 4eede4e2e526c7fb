package io.ruthven.consensus;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** One incarnation of a voter with a minimal host, whose checkpoints consist of metadata only. */
final class TestVoter implements RaftHost {
    final int id;
    final MemoryLog log;
    final ByteBuffer resumeMemory;
    final RaftNode node;

    boolean running = true;
    boolean paused;
    boolean diskBlocked;
    boolean checkpointLoadBlocked;
    boolean applyBlocked;
    int checkpointLoadCount;

    private final TestCluster cluster;
    private long requestedCheckpointIndex = RaftNode.NO_INDEX;

    TestVoter(TestCluster cluster, int id, MemoryLog.Image disk, ByteBuffer resumeMemory) {
        this.resumeMemory = resumeMemory;
        this.cluster = cluster;
        this.id = id;
        log = new MemoryLog(disk);
        node = new RaftNode(id, cluster.voterIds, TestCluster.SETTINGS, log, resumeMemory, this, cluster.random);
    }

    @Override
    public void send(int peerId, byte[] frame, int offset, int length) {
        cluster.sendPacket(new TestCluster.Packet(id, peerId, Arrays.copyOfRange(frame, offset, offset + length)));
    }

    @Override
    public void loadCheckpoint(long minIndex) {
        requestedCheckpointIndex = minIndex;
        checkpointLoadCount++;
    }

    @Override
    public void lowerCheckpointIndex(long minIndex) {
        requestedCheckpointIndex = minIndex;
    }

    @Override
    public void onStatusChanged(String description) {
        cluster.invariants.checkRole(this);
    }

    VoterState getState() {
        return node.getStatus().voterState();
    }

    void runIteration() {
        if (!running || paused) {
            return;
        }
        if (requestedCheckpointIndex != RaftNode.NO_INDEX && !checkpointLoadBlocked) {
            tryLoadCheckpoint();
        }
        if (!applyBlocked) {
            applyCommittedEntries();
        }
        node.tick(cluster.nowNs);
        if (cluster.resumptionEnabled) {
            node.enableResumption();
        }
        for (TestVoter peer : cluster.voters) {
            if (peer.id != id) {
                peer.node.setPeerServing(id, node.isServing());
                peer.node.setPeerUnanswered(id, node.isUnansweredLeader());
                peer.node.setPeerSilenceLimit(id, node.getSilenceLimitNs());
            }
        }
    }

    void takeCheckpoint() {
        if (requestedCheckpointIndex == RaftNode.NO_INDEX && node.getAppliedIndex() > log.disk.checkpoint.index()) {
            log.disk.checkpoint = node.getCheckpointMetadata();
            log.compact(node.getAppliedIndex());
        }
    }

    private void applyCommittedEntries() {
        for (LogEntry entry = node.pollCommittedEntry(next -> true);
                entry != null;
                entry = node.pollCommittedEntry(next -> true)) {
            cluster.invariants.checkAppliedEntry(this, entry);
        }
    }

    private void tryLoadCheckpoint() {
        for (TestVoter peer : cluster.voters) {
            if (log.disk.checkpoint.index() < requestedCheckpointIndex && peer.running) {
                CheckpointMetadata offered = peer.log.disk.checkpoint;
                log.disk.checkpoint = offered.index() >= requestedCheckpointIndex ? offered : log.disk.checkpoint;
            }
        }
        if (log.disk.checkpoint.index() >= requestedCheckpointIndex) {
            requestedCheckpointIndex = RaftNode.NO_INDEX;
            node.onCheckpointLoaded(log.disk.checkpoint);
        }
    }
}
