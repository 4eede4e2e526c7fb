package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.trace.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The voters 1 to 5 are in the sites east, east, west, west and far. Standby 6 is in west, and standby 7 in far. */
class SiteScenarioTest {
    private static final List<String> SITES = List.of("east", "east", "west", "west", "far", "west", "far");

    private final Scenario scenario = new Scenario(5);
    private final SimulatedCluster cluster = scenario.cluster;
    private final RuthvenClient operator = scenario.client.getUncheckedClient();
    private List<SimulatedReplica> replicas = List.of();

    /** F51. */
    @Test
    void leaderReturnsToThePreferredSiteWhileOneOfItsVotersIsMissing() {
        configureSites(0);
        preferSiteAndLeadFrom("east", 1);
        List.of(getReplica(1), getReplica(2)).forEach(SimulatedReplica::kill);
        scenario.commitFills(1);
        getReplica(2).start();

        cluster.runFor(Duration.ofSeconds(55));
        assertThat(getLeaderId()).isGreaterThan(2);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(getLeaderId()).isEqualTo(2);
    }

    /** F51. */
    @Test
    void preferenceDoesNotUndoTheHandoverOfASlowLeader() {
        configureSites(0);
        preferSiteAndLeadFrom("far", 5);
        getReplica(5)
                .getProcess()
                .throttleThreads("sequencer", Duration.ofMillis(35).toNanos());
        cluster.runUntil(
                "the handover",
                () -> cluster.findLeader().filter(leader -> leader.getId() != 5).isPresent());
        cluster.runFor(Duration.ofMillis(500));
        getReplica(5).getProcess().throttleThreads("sequencer", 0);
        long electionCount = countElections();

        cluster.runFor(Duration.ofSeconds(75));
        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void leaderLeavesTheDistantSiteAndStaysInTheBestOneThatIsLeft() {
        configureSites(0);
        preferSiteAndLeadFrom("east", 1);
        setDistances();
        cluster.runFor(Duration.ofSeconds(60));
        List.of(getReplica(1), getReplica(2)).forEach(SimulatedReplica::losePower);
        scenario.commitFills(1);
        cluster.awaitResult(operator.transferLeadership(5));

        cluster.runFor(Duration.ofSeconds(7));
        assertThat(getLeaderId()).isIn(3, 4);
        long electionCount = countElections();
        cluster.runFor(Duration.ofSeconds(12));
        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void removedLeaderHandsOverWithinThePreferredSite() {
        configureSites(0);
        preferSiteAndLeadFrom("west", 4);
        cluster.runFor(Duration.ofSeconds(1));

        cluster.awaitResult(operator.changeMembership(MembershipChange.removeVoter(4)));

        assertThat(getLeaderId()).isEqualTo(3);
    }

    /** F49. The distant voter takes the part of the witness, but it has the log, and so the others elect it. */
    @Test
    void fillsCommittedWithoutTheSecondSiteSurviveTheLossOfTheFirst() {
        configureSites(0);
        cluster.awaitResult(operator.transferLeadership(1));
        setIsolated(true, 3, 4);
        scenario.commitFills(5);
        List.of(getReplica(1), getReplica(2)).forEach(SimulatedReplica::eraseDisk);
        setIsolated(true, 5);
        setIsolated(false, 3, 4);
        List.of(getReplica(1), getReplica(2)).forEach(SimulatedReplica::start);
        scenario.assertFillsAndCutsAreRefused();
        assertThat(cluster.awaitResult(operator.getStatus())
                        .findHealth()
                        .orElseThrow()
                        .action())
                .contains("reconnect replica 5", "may lack acknowledged fills");

        setIsolated(false, 5);
        scenario.commitFills(1);
        scenario.auditCluster();
    }

    @Test
    void statusDoesNotWaitForASilentSiteOrItsLearner() {
        configureSites(3600);
        cluster.awaitResult(operator.transferLeadership(1));
        setIsolated(true, 3, 4, 6);
        cluster.runFor(Duration.ofSeconds(1));
        RuthvenClient client = cluster.startClient(ClientSettings.DEFAULT).getUncheckedClient();
        long startNs = cluster.getScheduler().getNowNs();

        ClusterStatus status = cluster.awaitResult(client.getStatusWithLearners());

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofMillis(400));
        assertThat(status.unreachable()).containsOnlyKeys(3, 4, 6);
        assertThat(status.replicas()).extracting(ReplicaStatus::replicaId).containsExactly(1, 2, 5, 7);
    }

    @Test
    void standbyOfTheSameSiteReplacesASilentVoterWhoseReturnChangesNothing() {
        configureSites(2);
        getReplica(5).losePower();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(listVoterIds()).containsExactly(1, 2, 3, 4, 5);

        cluster.runFor(Duration.ofSeconds(3));
        assertThat(listVoterIds()).containsExactly(1, 2, 3, 4, 7);
        long electionCount = countElections();
        getReplica(5).start();
        cluster.runFor(Duration.ofSeconds(3));
        scenario.commitFills(1);

        assertThat(listVoterIds()).containsExactly(1, 2, 3, 4, 7);
        assertThat(countElections()).isEqualTo(electionCount);
    }

    /** A third voter in west would make the loss of that site an outage. */
    @Test
    void standbysKeepTheSpreadWhenASiteIsLost() {
        configureSites(2);
        List.of(getReplica(1), getReplica(2)).forEach(SimulatedReplica::losePower);
        cluster.runFor(Duration.ofSeconds(8));
        scenario.commitFills(1);

        assertThat(listVoterIds()).containsExactly(2, 3, 4, 5, 7);
    }

    @Test
    void nextLeaderCompletesAnInterruptedReplacement() {
        configureSites(2);
        cluster.awaitResult(operator.transferLeadership(1));
        getReplica(3).losePower();
        cluster.runUntil("the addition", () -> listVoterIds().contains(6));
        getReplica(1).restart();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listVoterIds()).containsExactly(1, 2, 4, 5, 6);
    }

    private void configureSites(int standbyAfterSeconds) {
        cluster.addFutureVoters(standbyAfterSeconds == 0 ? 0 : 2);
        replicas = cluster.getRoster().listPossibleVoters();
        replicas.forEach(replica ->
                cluster.getRoster().configureSite(replica, SITES.get(replica.getId() - 1), standbyAfterSeconds));
        cluster.addFutureVoters(0);
    }

    /** The round trips are 4 ms between east and west, and 56 or 60 ms to far. Clients are in east. */
    private void setDistances() {
        Map<String, Long> coordinatesMs = Map.of("east", 0L, "west", 2L, "far", 30L);
        Map<String, Long> coordinatesNs = new HashMap<>();
        replicas.forEach(replica ->
                coordinatesNs.put(replica.getHost(), coordinatesMs.get(SITES.get(replica.getId() - 1)) * 1_000_000));
        cluster.getNetwork()
                .setDistances((sender, recipient) ->
                        Math.abs(coordinatesNs.getOrDefault(sender, 0L) - coordinatesNs.getOrDefault(recipient, 0L)));
    }

    private void setIsolated(boolean isIsolated, int... ids) {
        IntStream.of(ids)
                .forEach(id ->
                        cluster.getNetwork().setHostIsolated(getReplica(id).getHost(), isIsolated));
    }

    private void preferSiteAndLeadFrom(String site, int leaderId) {
        cluster.awaitResult(operator.transferLeadership(leaderId));
        cluster.awaitResult(operator.changeMembership(MembershipChange.preferSite(site)));
    }

    private SimulatedReplica getReplica(int id) {
        return replicas.get(id - 1);
    }

    private int getLeaderId() {
        return cluster.findLeader().orElseThrow().getId();
    }

    private List<Integer> listVoterIds() {
        return cluster.getReplicas().stream().map(SimulatedReplica::getId).toList();
    }

    private long countElections() {
        return cluster.getTrace().getCounts().get(Counter.LEADER_ELECTED.name());
    }
}
