package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.consensus.MemoryLog.Image;
import io.ruthven.consensus.TestCluster.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends ThreeVoterFixture {
    /** One letter per voter, the leader first: U stays up, D is down, R restarts, E restarts with an empty disk. */
    @ParameterizedTest
    @CsvSource({
        "R, true",
        "E, false",
        "UUD, true",
        "DUU, true",
        "RUU, true",
        "EUU, true",
        "URR, true",
        "RRU, true",
        "URD, false",
        "RRR, true",
        "ERR, true",
        "RRD, false",
        "EER, false",
        "UEE, false",
        "DDUUU, true",
        "EEUUU, true",
        "UUURD, true",
        "UURRD, false",
        "UURDD, false",
        "EERRR, true",
        "EEERR, false",
        "RRRRD, false"
    })
    void clusterResumesExactlyWhenATrustedQuorumExists(String faults, boolean expectedToResume) {
        TestCluster sized = TestCluster.startCluster(faults.length());
        long index = sized.commitEntries(10);
        TestVoter leader = sized.findLeader();
        for (int distance = 0; distance < faults.length(); distance++) {
            TestVoter voter = sized.getPeer(leader, distance);
            switch (faults.charAt(distance)) {
                case 'D' -> sized.killVoter(voter);
                case 'R' -> sized.restartVoter(voter);
                case 'E' -> sized.restartVoter(voter, new Image());
                default -> {}
            }
        }
        sized.runForMillis(3000);

        assertThat(sized.findLeader() != null).isEqualTo(expectedToResume);
        if (expectedToResume) {
            sized.commitEntries(1);
            sized.runUntilConverged();
        } else {
            assertThat(sized.invariants.getCommitIndex()).isEqualTo(index);
        }
    }

    /** F01. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterThatLostEntriesFormsNoQuorumWithOneThatNeverHadThem(boolean emptyDisk) {
        Image oldDisk = emptyDisk ? new Image() : b.log.disk.createCopy();
        cluster.isolateVoter(c);
        long index = cluster.commitEntries(10);
        cluster.isolateVoter(a);
        a.paused = true;
        TestVoter restored = cluster.restartVoter(b, oldDisk);
        cluster.runForMillis(5000);

        assertThat(c.node.getTerm()).isEqualTo(initialTerm);
        assertThat(restored.node.getStatus().waitingFor())
                .contains("2 ACTIVE voters", "replica " + c.id + " is ACTIVE");
        a.paused = false;
        cluster.healNetwork();
        cluster.runUntilConverged();
        assertThat(restored.node.getAppliedIndex()).isGreaterThan(index);
    }

    /** F21. */
    @Test
    void acknowledgementsOfAPreviousIncarnationAreIgnored() {
        List<Packet> delayed = new ArrayList<>();
        cluster.dropFilter = packet -> packet.involvesVoter(b) || (packet.senderId() == c.id && delayed.add(packet));
        long index = cluster.proposeEntries(a, 1);
        cluster.runForMillis(5);
        cluster.restartVoter(c, new Image());
        List.copyOf(delayed).forEach(cluster::deliverPacket);

        assertThat(delayed).isNotEmpty();
        assertThat(a.node.getCommitIndex()).isLessThan(index);
        cluster.healNetwork();
        cluster.runUntilConverged();
        assertThat(a.node.getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void voterJoinsOnlyAfterItsJoinEntryIsDurableLocally() {
        TestVoter restarted = cluster.restartVoter(c);
        restarted.diskBlocked = true;
        cluster.runForMillis(500);

        assertThat(restarted.node.getAppliedIndex()).isEqualTo(a.log.getLastIndex());
        assertThat(restarted.getState()).isEqualTo(VoterState.RECOVERING);
        restarted.diskBlocked = false;
        cluster.runUntil(restarted.node::isServing);
    }

    @Test
    void forcedQuorumResumesWithoutTheThirdVoter() {
        cluster.killVoter(a);
        forceQuorum(cluster.restartVoter(b), cluster.restartVoter(c));
        cluster.runUntilConverged();

        assertThat(cluster.commitEntries(1)).isEqualTo(cluster.invariants.getCommitIndex());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedQuorumKeepsAnEntryThatOnlyOneMemberStillHas(boolean doesHolderRefuse) {
        TestCluster five = TestCluster.startCluster(5);
        TestVoter leader = five.findLeader();
        five.runForMillis(100);
        Image shortenedDisk = five.getPeer(leader, 1).log.disk.createCopy();
        five.killVoter(five.getPeer(leader, 2));
        five.killVoter(five.getPeer(leader, 3));
        long index = five.commitEntries(1);
        long term = leader.node.getTerm();
        five.getRunningVoters().forEach(five::killVoter);
        five.inFlight.clear();
        TestVoter stoppedHolder = five.getPeer(leader, 4);
        TestVoter holder = doesHolderRefuse
                ? five.replaceMachine(stoppedHolder, stoppedHolder.log.disk)
                : five.rebootMachine(stoppedHolder);
        TestVoter[] members = {
            five.restartVoter(five.rebootMachine(five.getPeer(leader, 1)), shortenedDisk),
            five.rebootMachine(five.getPeer(leader, 2)),
            five.rebootMachine(five.getPeer(leader, 3)),
            holder
        };

        for (TestVoter member : members) {
            if (doesHolderRefuse && member.id == holder.id) {
                assertThatIllegalStateException().isThrownBy(() -> member.node.forceQuorum(getIncarnations(members)));
            } else {
                member.node.forceQuorum(getIncarnations(members));
            }
        }
        holder.paused = true;
        five.runForMillis(700);
        holder.paused = false;
        five.runUntilConverged();

        assertThat(five.findLeader().log.getTermAt(index)).isEqualTo(term);
        assertThat(five.findLeader().node.getTerm()).isGreaterThan(term + 100);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void forcedQuorumWaitsForALeaderThatIsInterruptedBeforeItsFirstCommit(
            boolean areLaggingVotersRebooted, boolean doesLeaderResign) {
        TestCluster five = TestCluster.startCluster(5);
        TestVoter leader = five.findLeader();
        five.runForMillis(100);
        Image shortenedDisk = five.getPeer(leader, 1).log.disk.createCopy();
        List<TestVoter> lagging = List.of(five.getPeer(leader, 2), five.getPeer(leader, 3));
        five.dropFilter = packet -> lagging.stream().anyMatch(packet::involvesVoter);
        long index = five.commitEntries(1);
        long term = leader.node.getTerm();
        five.killVoter(leader);
        five.restartVoter(five.rebootMachine(five.getPeer(leader, 1)), shortenedDisk);
        TestVoter holder = five.rebootMachine(five.getPeer(leader, 4));
        if (areLaggingVotersRebooted) {
            lagging.forEach(five::rebootMachine);
        }
        five.inFlight.clear();
        five.dropFilter = packet -> packet.senderId() == holder.id
                && packet.decodeMessage() instanceof Message.AppendRequest request
                && !request.entries().isEmpty();
        forceQuorum(five.getRunningVoters().toArray(TestVoter[]::new));
        five.runUntil(holder.node::isLeader);
        five.runForMillis(1500);

        if (doesLeaderResign) {
            holder.node.resignLeadership(lagging.get(0).id, "no entry commits");
        }
        five.isolateVoter(holder);
        five.runForMillis(700);
        five.healNetwork();
        five.runUntilConverged();

        assertThat(five.findLeader().log.getTermAt(index)).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followersThatAreForcedAfterTheirLeaderReplaceItPromptly(boolean isTransfer) {
        a.node.forceQuorum(getIncarnations(a, b, c));
        cluster.runForMillis(100);
        b.node.forceQuorum(getIncarnations(a, b, c));
        c.node.forceQuorum(getIncarnations(a, b, c));

        if (isTransfer) {
            assertThat(a.node.transferLeadership(b.id)).isTrue();
        } else {
            cluster.commitEntries(1);
            cluster.runForMillis(100);
            cluster.killVoter(a);
        }

        assertThat(cluster.runUntil(() -> b.node.isLeader() || c.node.isLeader()))
                .isLessThan(500);
    }

    @Test
    void forcedQuorumDoesNotWaitForAMemberThatHasStopped() {
        TestCluster five = TestCluster.startCluster(5);
        five.runForMillis(100);
        five.getRunningVoters().forEach(five::killVoter);
        TestVoter[] members = List.copyOf(five.voters).stream()
                .skip(1)
                .map(five::rebootMachine)
                .toArray(TestVoter[]::new);

        forceQuorum(members);
        five.killVoter(members[0]);
        five.runUntilConverged();

        assertThat(five.commitEntries(1)).isEqualTo(five.invariants.getCommitIndex());
    }

    @Test
    void forcedQuorumDoesNotWaitForAnEntryThatAStalledDiskHasNotStored() {
        a.node.forceQuorum(getIncarnations(a, b, c));
        cluster.runForMillis(100);
        b.node.forceQuorum(getIncarnations(a, b, c));
        c.node.forceQuorum(getIncarnations(a, b, c));
        cluster.dropFilter = packet -> true;
        a.diskBlocked = true;
        a.node.propose(new byte[8]);
        cluster.runForMillis(5000);

        cluster.healNetwork();

        cluster.runUntil(() -> b.node.isLeader() || c.node.isLeader());
        assertThat(cluster.commitEntries(1)).isEqualTo(cluster.invariants.getCommitIndex());
    }

    @Test
    void forcedQuorumNeedsTheCurrentIncarnationsOfAnUndamagedMajority() {
        TestVoter empty = cluster.restartVoter(b, new Image());
        List<Incarnation> outdated = getIncarnations(a, c);

        assertThatIllegalStateException().isThrownBy(() -> forceQuorum(c)).withMessageContaining("not a majority");
        assertThatIllegalStateException()
                .isThrownBy(() -> forceQuorum(empty, c))
                .withMessageContaining("damaged");
        assertThatIllegalStateException()
                .isThrownBy(() -> cluster.restartVoter(c).node.forceQuorum(outdated))
                .withMessageContaining("restarted");
    }

    @Test
    void voterHaltsInsteadOfTruncatingCommittedEntries() {
        long index = cluster.commitEntries(1);
        cluster.runUntilConverged();
        LogEntry other = new LogEntry(index, initialTerm + 1, EntryType.NO_OP, new byte[0]);
        Message request = new Message.AppendRequest(1, index - 1, initialTerm, false, index, List.of(other));
        byte[] frame = EnvelopeCodecTest.encodeEnvelope(new Envelope(
                TestCluster.CLUSTER_ID,
                cluster.voterIds.hashCode(),
                b.node.getIncarnation(),
                c.node.getIncarnation(),
                VoterState.ACTIVE,
                null,
                other.term(),
                request));

        assertThatThrownBy(() -> cluster.deliverPacket(new Packet(b.id, c.id, frame)))
                .isInstanceOf(ContradictionException.class);
        assertThat(c.log.getTermAt(index)).isEqualTo(initialTerm);
    }

    /** F20. */
    @Test
    void changedVoterSetIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RaftNode(
                        a.id, List.of(a.id), TestCluster.SETTINGS, a.log, a.resumeMemory, a, cluster.random))
                .withMessageContaining("voters [0, 1, 2]");
    }

    static void forceQuorum(TestVoter... members) {
        for (TestVoter member : members) {
            member.node.forceQuorum(getIncarnations(members));
        }
    }

    private static List<Incarnation> getIncarnations(TestVoter... members) {
        return Stream.of(members)
                .map(member -> new Incarnation(member.id, member.node.getIncarnation()))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackUnderAPausedLeaderReusesNoTerm(boolean isForced) {
        Image secondDisk = b.log.disk.createCopy();
        Image thirdDisk = c.log.disk.createCopy();
        a.paused = true;
        cluster.isolateVoter(a);

        long lostTerm = cluster.runUntilLeaderChanges(a).node.getTerm();
        cluster.killVoter(b);
        cluster.killVoter(c);
        cluster.inFlight.clear();
        TestVoter second = cluster.restartVoter(b, secondDisk);
        if (isForced) {
            List<Incarnation> members = List.of(
                    new Incarnation(a.id, a.node.getIncarnation()),
                    new Incarnation(b.id, second.node.getIncarnation()));
            a.node.forceQuorum(members);
            second.node.forceQuorum(members);
        } else {
            cluster.restartVoter(c, thirdDisk);
        }
        a.paused = false;
        cluster.healNetwork();

        cluster.runUntilConverged();

        assertThat(cluster.findLeader().node.getTerm()).isGreaterThan(lostTerm);
    }

    /** The restarted voter's old disk may have forgotten a vote for another candidate of the open term. */
    @Test
    void electionByAllVotersCountsNoIncarnationThatStartedDuringIt() {
        TestCluster five = TestCluster.startCluster(5);
        List.copyOf(five.voters).forEach(five::rebootMachine);
        five.runUntil(() -> findCandidate(five) != null);
        TestVoter candidate = findCandidate(five);
        long openTerm = candidate.node.getTerm();

        five.rebootMachine(five.getPeer(candidate, 1));
        five.runUntilConverged();

        assertThat(five.findLeader().node.getTerm()).isGreaterThan(openTerm);
    }

    private static TestVoter findCandidate(TestCluster voters) {
        return voters.getRunningVoters().stream()
                .filter(voter -> voter.node.getStatus().role() == RaftRole.CANDIDATE)
                .findFirst()
                .orElse(null);
    }

    @Test
    void emptyDiskDoesNotAdoptTheClusterOfOneForeignVoter() {
        TestCluster five = TestCluster.startCluster(5);
        TestVoter leader = five.findLeader();
        TestVoter foreign = five.getPeer(leader, 1);
        Image foreignDisk = foreign.log.disk.createCopy();
        foreignDisk.hardState = foreignDisk.hardState.withClusterId(new UUID(9, 9));
        five.restartVoter(foreign, foreignDisk);
        TestVoter empty = five.restartVoter(five.getPeer(leader, 2), new Image());
        five.dropFilter = packet -> packet.recipientId() == empty.id && packet.senderId() != foreign.id;
        five.inFlight.clear();
        five.runForMillis(1000);

        five.healNetwork();
        five.runUntil(empty.node::isServing);

        assertThat(empty.node.getClusterId()).isEqualTo(TestCluster.CLUSTER_ID);
    }

    @Test
    void emptyReplacementJoinsThroughTheOnlyVoterThatReachesIt() {
        cluster.restartVoter(a);
        cluster.restartVoter(b);
        TestVoter empty = cluster.restartVoter(c, new Image());
        cluster.inFlight.clear();
        cluster.dropFilter = packet -> packet.involvesVoter(b) && packet.involvesVoter(empty);

        cluster.commitEntries(1);

        assertThat(empty.node.getClusterId()).isEqualTo(TestCluster.CLUSTER_ID);
    }
}
