package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Bare Raft nodes with IDs from 0, in virtual time. A message and a disk write each take one millisecond. */
final class TestCluster {
    static final int PAYLOAD_BYTES = Long.BYTES;
    static final RaftSettings SETTINGS = RaftSettings.DEFAULT.withByteLimits(8 * PAYLOAD_BYTES, 64 * PAYLOAD_BYTES);
    static final UUID CLUSTER_ID = new UUID(1, 1);

    private static final int TIMEOUT_MS = 10_000;

    record Packet(int senderId, int recipientId, byte[] frame) {
        Message decodeMessage() {
            return EnvelopeCodec.decode(new ByteReader(frame)).message();
        }

        boolean involvesVoter(TestVoter voter) {
            return senderId == voter.id || recipientId == voter.id;
        }
    }

    /** The voters that the next process finds in its configuration. */
    List<Integer> voterIds;

    final SplittableRandom random;
    final List<TestVoter> voters = new ArrayList<>();
    final List<Packet> inFlight = new ArrayList<>();
    final RaftInvariants invariants = new RaftInvariants();

    /** Sees every sent packet, and returns true to drop it. */
    Predicate<Packet> dropFilter = packet -> false;

    boolean resumptionEnabled;
    private int machineCount;
    long nowNs;
    private long proposalCount;

    TestCluster(int voterCount, long seed) {
        voterIds = IntStream.range(0, voterCount).boxed().toList();
        random = new SplittableRandom(seed);
        voterIds.forEach(id -> voters.add(new TestVoter(this, id, new MemoryLog.Image(), createResumeMemory())));
        voters.forEach(this::connectVoter);
    }

    static TestCluster startCluster(int voterCount) {
        return new TestCluster(voterCount, 1).bootstrapVoters();
    }

    TestCluster bootstrapVoters() {
        voters.forEach(voter -> voter.node.bootstrap(CLUSTER_ID));
        runUntilConverged();
        runUntil(inFlight::isEmpty);
        return this;
    }

    /** Starts a replica with an empty disk that the leader feeds without counting it. */
    TestVoter addLearner() {
        TestVoter learner = new TestVoter(this, voters.size(), new MemoryLog.Image(), createResumeMemory());
        voters.add(learner);
        connectVoter(learner);
        return learner;
    }

    void sendPacket(Packet packet) {
        if (!dropFilter.test(packet)) {
            inFlight.add(packet);
        }
    }

    void deliverPacket(Packet packet) {
        TestVoter recipient = voters.get(packet.recipientId());
        if (recipient.running && recipient.paused) {
            inFlight.add(packet);
        } else if (recipient.running) {
            recipient.node.onMessage(packet.senderId(), packet.frame(), 0, packet.frame().length);
        }
    }

    void isolateVoter(TestVoter voter) {
        dropFilter = packet -> packet.involvesVoter(voter);
    }

    void healNetwork() {
        dropFilter = packet -> false;
    }

    /** As on a TCP connection, the peers receive what the voter has sent before they see the connection close. */
    void killVoter(TestVoter voter) {
        voter.running = false;
        List<Packet> sent = inFlight.stream()
                .filter(packet -> packet.senderId() == voter.id)
                .toList();
        inFlight.removeAll(sent);
        sent.forEach(this::deliverPacket);
        getRunningVoters().forEach(peer -> peer.node.onPeerDisconnected(voter.id));
    }

    TestVoter restartVoter(TestVoter voter) {
        return restartVoter(voter, voter.log.disk);
    }

    TestVoter restartVoter(TestVoter voter, MemoryLog.Image disk) {
        return startProcess(voter, disk, voter.resumeMemory);
    }

    TestVoter rebootMachine(TestVoter voter) {
        new ResumeRecord(voter.resumeMemory, voter.log).erase();
        return restartVoter(voter);
    }

    TestVoter replaceMachine(TestVoter voter, MemoryLog.Image disk) {
        return startProcess(voter, disk, createResumeMemory());
    }

    /** Moves a voter to a machine with the same identity and a copy of its disk. The original keeps its resume record. */
    TestVoter cloneMachine(TestVoter voter) {
        UUID location = new ResumeRecord(voter.resumeMemory, voter.log).getLocation();
        return startProcess(voter, voter.log.disk, ResumeRecord.setLocation(createResumeMemory(), location));
    }

    /** Replaces the current process of a voter with one on the machine where {@code stopped} ran. */
    TestVoter returnToMachine(TestVoter stopped) {
        return startProcess(voters.get(stopped.id), stopped.log.disk, stopped.resumeMemory);
    }

    private ByteBuffer createResumeMemory() {
        return ResumeRecord.setLocation(ByteBuffer.allocate(ResumeRecord.SIZE_BYTES), new UUID(0, ++machineCount));
    }

    private TestVoter startProcess(TestVoter voter, MemoryLog.Image disk, ByteBuffer resumeMemory) {
        killVoter(voter);
        TestVoter restarted = new TestVoter(this, voter.id, disk.createCopy(), resumeMemory);
        voters.set(voter.id, restarted);
        connectVoter(restarted);
        return restarted;
    }

    List<TestVoter> getRunningVoters() {
        return voters.stream().filter(voter -> voter.running).toList();
    }

    /** Returns the running leader with the highest term, or null. */
    TestVoter findLeader() {
        TestVoter leader = null;
        for (TestVoter voter : voters) {
            if (voter.running
                    && !voter.paused
                    && voter.node.isLeader()
                    && (leader == null || voter.node.getTerm() > leader.node.getTerm())) {
                leader = voter;
            }
        }
        return leader;
    }

    /** Returns the voter whose ID is {@code distance} above that of {@code voter}, cyclically. */
    TestVoter getPeer(TestVoter voter, int distance) {
        return voters.get((voter.id + distance) % voters.size());
    }

    byte[] createPayload() {
        return new ByteWriter(PAYLOAD_BYTES).writeLong(++proposalCount).toByteArray();
    }

    /** Returns the index of the last new entry. */
    long proposeEntries(TestVoter leader, int entryCount) {
        for (int i = 0; i < entryCount; i++) {
            leader.node.propose(createPayload());
        }
        return leader.log.getLastIndex();
    }

    long commitEntries(int entryCount) {
        runUntil(() -> findLeader() != null && findLeader().node.canPropose());
        TestVoter leader = findLeader();
        long index = proposeEntries(leader, entryCount);
        runUntil(() -> leader.node.getAppliedIndex() >= index);
        return index;
    }

    void runForMillis(int durationMs) {
        for (int i = 0; i < durationMs; i++) {
            nowNs += 1_000_000;
            List<Packet> packets = List.copyOf(inFlight);
            inFlight.clear();
            packets.forEach(this::deliverPacket);
            for (TestVoter voter : voters) {
                if (voter.running && !voter.diskBlocked) {
                    voter.log.completeWrites(Integer.MAX_VALUE);
                }
                voter.runIteration();
            }
        }
    }

    /** Returns the elapsed milliseconds. */
    int runUntil(BooleanSupplier condition) {
        for (int elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs++) {
            if (condition.getAsBoolean()) {
                return elapsedMs;
            }
            runForMillis(1);
        }
        throw new AssertionError("timed out: "
                + voters.stream().map(voter -> "\n" + voter.node.getStatus()).toList());
    }

    TestVoter runUntilLeaderChanges(TestVoter oldLeader) {
        runUntil(() -> findLeader() != null && !findLeader().equals(oldLeader));
        return findLeader();
    }

    /** Runs until every running voter serves and has durably applied the leader's whole log. */
    void runUntilConverged() {
        runUntil(() -> {
            TestVoter leader = findLeader();
            return leader != null
                    && getRunningVoters().stream()
                            .allMatch(voter -> voter.node.isServing()
                                    && voter.node.getLeaderId() == leader.id
                                    && voter.log.isHardStateDurable()
                                    && voter.node.getAppliedIndex() == leader.log.getLastIndex());
        });
    }

    private void connectVoter(TestVoter voter) {
        for (TestVoter peer : getRunningVoters()) {
            if (peer.id != voter.id) {
                peer.node.onPeerConnected(voter.id, voter.node.getIncarnation());
                voter.node.onPeerConnected(peer.id, peer.node.getIncarnation());
            }
        }
    }
}
