package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.MemoryLog.Image;
import io.ruthven.consensus.TestCluster.Packet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random interleavings of the bare core with old and empty disks. {@code -Draft.seeds=N} runs more of them. */
class RandomizedRaftTest {
    private static final int STEP_COUNT = 6000;

    @Test
    void invariantsHoldAndTheClusterConvergesOnceFaultsEnd() {
        long seedCount = Long.getLong("raft.seeds", 1000);
        long commitCount = LongStream.range(0, seedCount)
                .parallel()
                .map(RandomizedRaftTest::runSeed)
                .sum();

        assertThat(commitCount).as("entries committed during faults").isGreaterThan(50 * seedCount);
    }

    private static long runSeed(long seed) {
        try {
            return new Execution(seed).runSteps();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("seed " + seed + ": " + failure, failure);
        }
    }

    private static final class Execution {
        private final TestCluster cluster;
        private final SplittableRandom random;
        private final List<Image> backups = new ArrayList<>();
        private final Map<Integer, TestVoter> replacedMachines = new HashMap<>();
        private final List<Packet> delayedPackets = new ArrayList<>();

        /** The voters that got an old or empty disk and have not rejoined since. */
        private final BitSet badDisks = new BitSet();

        Execution(long seed) {
            cluster = new TestCluster(seed % 3 == 0 ? 5 : 3, seed).bootstrapVoters();
            cluster.resumptionEnabled = seed % 4 != 0;
            random = cluster.random;
            cluster.voters.forEach(voter -> backups.add(voter.log.disk.createCopy()));
        }

        long runSteps() {
            int stepsPerFault = random.nextInt(15, 150);
            for (int step = 0; step < STEP_COUNT; step++) {
                TestVoter voter = cluster.voters.get(random.nextInt(cluster.voters.size()));
                if (random.nextInt(stepsPerFault) == 0) {
                    injectFault(voter);
                } else if (voter.running) {
                    runVoter(voter);
                }
                for (int i = random.nextInt(4); i > 0 && !cluster.inFlight.isEmpty(); i--) {
                    deliverRandomPacket();
                }
            }
            long commitCount = cluster.invariants.getCommitIndex();
            endFaults();
            return commitCount;
        }

        private void runVoter(TestVoter voter) {
            cluster.nowNs += random.nextInt(3_000_000);
            voter.log.completeWrites(random.nextBoolean() ? 0 : random.nextInt(12));
            if (voter.node.canPropose() && random.nextInt(6) == 0) {
                cluster.proposeEntries(voter, random.nextInt(10) == 0 ? 12 : 1);
            }
            if (random.nextInt(30) == 0) {
                long minIndex = cluster.invariants.getCommitIndex();
                voter.node.requestReadIndex(index -> {
                    if (index != RaftNode.NO_INDEX && index < minIndex) {
                        throw new AssertionError("read index " + index + " is below commit index " + minIndex);
                    }
                });
            }
            voter.runIteration();
            if (voter.node.isServing() && !voter.log.disk.hardState.damaged()) {
                badDisks.clear(voter.id);
            }
        }

        private void deliverRandomPacket() {
            Packet packet = cluster.inFlight.remove(random.nextInt(Math.min(3, cluster.inFlight.size())));
            if (random.nextInt(20) == 0) {
                delayedPackets.add(packet);
            }
            if (random.nextInt(20) > 0) {
                cluster.deliverPacket(packet);
            }
            if (random.nextInt(25) == 0 && !delayedPackets.isEmpty()) {
                cluster.deliverPacket(delayedPackets.remove(random.nextInt(delayedPackets.size())));
            }
        }

        private void injectFault(TestVoter voter) {
            switch (random.nextInt(15)) {
                case 0 -> cluster.killVoter(voter);
                case 1 -> cluster.restartVoter(voter);
                case 2 -> replaceDisk(voter, random.nextInt(3) == 0 ? new Image() : backups.get(voter.id));
                case 3 -> backups.set(voter.id, voter.log.disk.createCopy());
                case 4 -> cluster.isolateVoter(cluster.findLeader() == null ? voter : cluster.findLeader());
                case 5 -> {
                    int blockedLinks = random.ints(2).reduce(-1, (left, right) -> left & right);
                    cluster.dropFilter =
                            packet -> (blockedLinks & (1 << (packet.senderId() * 5 + packet.recipientId()))) != 0;
                }
                case 6 -> cluster.getRunningVoters().forEach(peer -> peer.node.transferLeadership(voter.id));
                case 7 -> voter.takeCheckpoint();
                case 8, 9 -> cluster.healNetwork();
                case 10 -> cluster.replaceMachine(voter, voter.log.disk);
                case 11 -> replaceMachine(voter);
                case 12 -> returnToReplacedMachine(voter.id);
                default -> restartStoppedVoters();
            }
        }

        private void replaceDisk(TestVoter voter, Image disk) {
            if (tryMarkBadDisk(voter.id)) {
                cluster.restartVoter(voter, disk);
            }
        }

        private void replaceMachine(TestVoter voter) {
            replacedMachines.put(voter.id, voter);
            cluster.replaceMachine(voter, tryMarkBadDisk(voter.id) ? new Image() : voter.log.disk);
        }

        private void returnToReplacedMachine(int id) {
            if (replacedMachines.containsKey(id) && tryMarkBadDisk(id)) {
                cluster.returnToMachine(replacedMachines.remove(id));
            }
        }

        private boolean tryMarkBadDisk(int id) {
            if (badDisks.cardinality() < cluster.voters.size() / 2) {
                badDisks.set(id);
            }
            return badDisks.get(id);
        }

        private void restartStoppedVoters() {
            List.copyOf(cluster.voters).stream().filter(voter -> !voter.running).forEach(cluster::restartVoter);
        }

        private void endFaults() {
            cluster.healNetwork();
            restartStoppedVoters();
            cluster.runForMillis(10);
            cluster.runUntilConverged();
            cluster.commitEntries(1);
        }
    }
}
