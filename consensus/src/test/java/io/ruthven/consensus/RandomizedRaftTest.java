package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.MemoryLog.Image;
import io.ruthven.consensus.TestCluster.Packet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random interleavings of the bare core with old and empty disks. {@code -Draft.seeds=N} runs more of them. */
class RandomizedRaftTest {
    private static final int STEP_COUNT = 6000;
    private static final int LEARNER_COUNT = 3;

    @Test
    void invariantsHoldAndTheClusterConvergesOnceFaultsEnd() {
        long seedCount = Long.getLong("raft.seeds", 1000);
        long commitCount = LongStream.range(0, seedCount)
                .parallel()
                .map(seed -> runSeed(seed, false).commitCount)
                .sum();

        assertThat(commitCount).as("entries committed during faults").isGreaterThan(50 * seedCount);
    }

    @Test
    void invariantsHoldWhileTheVotersChange() {
        long seedCount = Long.getLong("raft.seeds", 1000);
        long changeCount = LongStream.range(0, seedCount)
                .parallel()
                .map(seed -> runSeed(seed, true).countCommittedChanges())
                .sum();

        assertThat(changeCount).as("changes committed during faults").isGreaterThan(seedCount);
    }

    private static Execution runSeed(long seed, boolean changesVoters) {
        try {
            Execution execution = new Execution(seed, changesVoters);
            execution.runSteps();
            return execution;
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

        private final boolean changesVoters;
        private final DiskBudget diskBudget;
        private long commitCount;

        Execution(long seed, boolean changesVoters) {
            this.changesVoters = changesVoters;
            cluster = new TestCluster(seed % 3 == 0 ? 5 : 3, seed).bootstrapVoters();
            cluster.resumptionEnabled = seed % 4 != 0;
            random = cluster.random;
            diskBudget = new DiskBudget(cluster);
            while (changesVoters && cluster.voters.size() < cluster.voterIds.size() + LEARNER_COUNT) {
                cluster.addLearner();
                cluster.runUntilConverged();
            }
            cluster.voters.forEach(voter -> backups.add(voter.log.disk.createCopy()));
        }

        long countCommittedChanges() {
            Membership last = cluster.findLeader().node.getMembership();
            return (long) last.promotions().size() + last.removedIds().size();
        }

        void runSteps() {
            int stepsPerFault = random.nextInt(15, 150) * (changesVoters ? 2 : 1);
            for (int step = 0; step < STEP_COUNT; step++) {
                TestVoter voter = cluster.voters.get(random.nextInt(cluster.voters.size()));
                if (diskBudget.isRetired(voter.id)) {
                    continue;
                }
                if (random.nextInt(stepsPerFault) == 0) {
                    injectFault(voter);
                } else if (voter.running) {
                    runVoter(voter);
                }
                for (int i = random.nextInt(changesVoters ? 6 : 4); i > 0 && !cluster.inFlight.isEmpty(); i--) {
                    deliverRandomPacket();
                }
            }
            commitCount = cluster.invariants.getCommitIndex();
            endFaults();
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
            if (changesVoters && voter.node.isLeader() && random.nextInt(8) == 0) {
                changeVoters(voter);
            }
            voter.runIteration();
            diskBudget.observeReplica(voter);
        }

        /** A fault often follows at once, while the change is on few disks. */
        private void changeVoters(TestVoter leader) {
            TestVoter subject = cluster.voters.get(random.nextInt(cluster.voters.size()));
            Membership membership = leader.node.getMembership();
            VoterChanges changes = leader.node.findVoterChanges();
            try {
                if (membership.removedIds().contains(subject.id) && random.nextBoolean()) {
                    diskBudget.tryRetire(subject, leader);
                    return;
                }
                if (membership.hasVoter(subject.id) && !diskBudget.allowsRemoval(membership)) {
                    return;
                }
                String wait = membership.hasVoter(subject.id)
                        ? changes.tryRemoveVoter(subject.id)
                        : changes.tryAddVoter(subject.id);
                if (!wait.isEmpty()) {
                    return;
                }
            } catch (IllegalArgumentException refusal) {
                return;
            }
            diskBudget.recordChange(leader.node.getMembership());
            if (random.nextInt(3) == 0) {
                injectFault(random.nextBoolean() ? leader : subject);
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
                    long blockedLinks = changesVoters
                            ? random.longs(2).reduce(-1, (left, right) -> left & right)
                            : random.ints(2).reduce(-1, (left, right) -> left & right);
                    int stride = changesVoters ? 8 : 5;
                    cluster.dropFilter =
                            packet -> (blockedLinks & (1L << (packet.senderId() * stride + packet.recipientId()))) != 0;
                }
                case 6 ->
                    cluster.getRunningVoters().stream()
                            .filter(peer -> peer.node.getMembership().hasVoter(voter.id))
                            .forEach(peer -> peer.node.transferLeadership(voter.id));
                case 7 -> voter.takeCheckpoint();
                case 8, 9 -> cluster.healNetwork();
                case 10 -> cluster.replaceMachine(voter, voter.log.disk);
                case 11 -> replaceMachine(voter);
                case 12 -> returnToReplacedMachine(voter.id);
                default -> restartStoppedVoters();
            }
        }

        private void replaceDisk(TestVoter voter, Image disk) {
            if (diskBudget.tryMarkBadDisk(voter.id)) {
                cluster.restartVoter(voter, disk);
            }
        }

        private void replaceMachine(TestVoter voter) {
            replacedMachines.put(voter.id, voter);
            cluster.replaceMachine(voter, diskBudget.tryMarkBadDisk(voter.id) ? new Image() : voter.log.disk);
        }

        private void returnToReplacedMachine(int id) {
            if (replacedMachines.containsKey(id) && diskBudget.tryMarkBadDisk(id)) {
                cluster.returnToMachine(replacedMachines.remove(id));
            }
        }

        private void restartStoppedVoters() {
            List.copyOf(cluster.voters).stream()
                    .filter(voter -> !voter.running && !diskBudget.isRetired(voter.id))
                    .forEach(cluster::restartVoter);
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
