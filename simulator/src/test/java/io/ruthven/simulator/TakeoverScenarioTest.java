package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.transport.Dialer;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.protocol.ClusterIds;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.Replica;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.storage.file.MemoryDirectory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All voters are lost. Three disks of learners hold different prefixes of a log with a change of the voters. They run outside
 * the simulated cluster, whose model knows one history only, and with the configuration from before the takeover.
 */
class TakeoverScenarioTest {
    private static final List<Integer> SITE_IDS = List.of(4, 5, 6);
    private static final Principal OPERATOR = new Principal("operator", Role.ADMINISTRATOR);

    private final Scenario scenario = new Scenario(3);
    private final SimulatedCluster cluster = scenario.cluster;
    private final Map<Integer, MemoryDirectory> disks = new TreeMap<>();
    private final Map<Integer, SimulatedProcess> processes = new TreeMap<>();
    private final List<RuntimeException> fatalErrors = new ArrayList<>();
    private final List<Fill> receivedFills = new ArrayList<>();
    private final List<Fill> lostFills = new ArrayList<>();
    private final SimulatedProcess operator = startProcess("site-operator");
    private final EventLoop operatorLoop = operator.startEventLoop("client", 0);
    private UUID newClusterId = new UUID(0, 0);
    private boolean hasVoterCredentials = true;

    @AfterEach
    void requireNoCrash() {
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void longestLogWinsThoughItsLearnerRestartsAndJoinsLast(int longestId) {
        loseVoters(longestId);
        SITE_IDS.forEach(this::startReplica);
        SITE_IDS.stream().filter(id -> id != longestId).forEach(this::takeOver);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.awaitResult(startClient().getStatus()).findLeaderId())
                .isEmpty();

        SITE_IDS.forEach(this::restartAfterPowerLoss);
        SITE_IDS.forEach(this::takeOver);

        assertOnlyUnreceivedFillsAreLost();
    }

    @Test
    void oneLearnerAndTwoEmptyDisksFormAClusterThatSurvivesFailures() {
        loseVoters(5);
        List.of(4, 6).forEach(id -> disks.put(id, new MemoryDirectory(id)));
        SITE_IDS.forEach(this::startReplica);
        SITE_IDS.forEach(id -> assertThat(sendRequest(id, SITE_IDS, true)).isEmpty());
        SITE_IDS.forEach(this::takeOver);
        cluster.awaitResult(startClient().awaitLeader());
        cluster.runFor(Duration.ofSeconds(5));

        SITE_IDS.forEach(this::restartAfterPowerLoss);
        cluster.runFor(Duration.ofSeconds(3));
        Objects.requireNonNull(processes.get(5)).losePower();

        assertOnlyUnreceivedFillsAreLost();
    }

    @Test
    void connectionsToTheOldClusterEndAndUnsafeRequestsAreRefused() {
        loseVoters(4);
        hasVoterCredentials = false;
        SITE_IDS.forEach(this::startReplica);
        assertThat(sendRequest(4, SITE_IDS, false)).contains("distribute the configuration");
        assertThat(sendRequest(4, List.of(4, 5), false)).contains("cannot form a cluster");
        hasVoterCredentials = true;
        SITE_IDS.forEach(this::restartAfterPowerLoss);
        RequestConnection oldConnection = connectTo(4);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(oldConnection.isClosed()).isFalse();

        takeOver(4);

        assertThat(oldConnection.isClosed()).isTrue();
        newClusterId = ClusterIds.inheritLineage(new UUID(8, 8), newClusterId);
        assertThat(sendRequest(4, SITE_IDS, false)).contains("has taken part in the consensus");
    }

    /** Each learner in turn receives more than a checkpoint's worth of further fills, {@code longestId} last. */
    private void loseVoters(int longestId) {
        List<SimulatedReplica> learners = cluster.addLearners(3);
        cluster.awaitResult(scenario.client.getUncheckedClient().changeMembership(MembershipChange.preferSite("main")));
        for (int offset = 1; offset <= learners.size(); offset++) {
            SimulatedReplica learner = learners.get((SITE_IDS.indexOf(longestId) + offset) % learners.size());
            receivedFills.addAll(scenario.commitFills(2 * Scenario.CHECKPOINT_COMMAND_COUNT + 10));
            cluster.runFor(Duration.ofSeconds(3));
            learner.losePower();
            disks.put(learner.getId(), learner.getDisk());
        }
        lostFills.addAll(scenario.commitFills(3));
        newClusterId = ClusterIds.inheritLineage(
                new UUID(7, 7),
                Objects.requireNonNull(scenario.client.getUncheckedClient().getClusterId()));
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
    }

    private void assertOnlyUnreceivedFillsAreLost() {
        RuthvenClient client = startClient();
        assertThat(receivedFills)
                .allMatch(fill -> cluster.awaitResult(client.submit(fill)).status() == Status.DUPLICATE);
        assertThat(lostFills)
                .allMatch(fill -> cluster.awaitResult(client.submit(fill)).status() == Status.APPLIED);
        assertThat(cluster.awaitResult(client.getCutClient().createCut("after", "")))
                .isNotNull();
        assertThat(client.getClusterId()).isEqualTo(newClusterId);
        assertThat(cluster.awaitResult(client.getStatus()).voterIds()).isEqualTo(SITE_IDS);
    }

    private void takeOver(int id) {
        assertThat(sendRequest(id, SITE_IDS, false)).isEmpty();
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Returns the message of the failure, or an empty string. */
    private String sendRequest(int id, List<Integer> voterIds, boolean isCheckOnly) {
        RequestConnection connection = connectTo(id);
        Request request = new Request.TakeOver(newClusterId, voterIds, isCheckOnly);
        return cluster.awaitResult(CompletableFuture.completedFuture(request)
                .thenComposeAsync(unused -> connection.call(request, Response.Done.class, 1_000_000_000), operatorLoop)
                .handle((done, failure) -> failure == null
                        ? ""
                        : String.valueOf(
                                RequestFailedException.fromCause(failure).getMessage())));
    }

    private RequestConnection connectTo(int id) {
        Dialer dialer = new Dialer(operator, createConfig(SITE_IDS, List.of(), OPERATOR.name()));
        return cluster.awaitResult(CompletableFuture.supplyAsync(
                () -> new RequestConnection(dialer, operatorLoop, id, Purpose.SESSION, null), operatorLoop));
    }

    private void restartAfterPowerLoss(int id) {
        Objects.requireNonNull(processes.get(id)).losePower();
        Objects.requireNonNull(disks.get(id)).losePower();
        startReplica(id);
    }

    private void startReplica(int id) {
        PrincipalRegistry principals = PrincipalRegistry.EMPTY.withToken(OPERATOR, new Token(OPERATOR.name()));
        for (int peerId : SITE_IDS) {
            principals = principals.withToken(
                    hasVoterCredentials ? Principal.ofReplica(peerId) : Principal.ofLearner(peerId),
                    new Token("site-" + peerId));
        }
        PrincipalRegistry registry = principals;
        SimulatedProcess process = startProcess("site-" + id);
        processes.put(id, process);
        Replica unused = new Replica(
                id,
                createConfig(List.of(1, 2, 3), SITE_IDS, "site-" + id),
                ReplicaSettings.createSmall(RaftSettings.DEFAULT, 1, Scenario.CHECKPOINT_COMMAND_COUNT),
                process,
                Objects.requireNonNull(disks.get(id)),
                ByteBuffer.allocate(ResumeRecord.SIZE_BYTES),
                () -> registry,
                ReplicaListener.NONE);
        cluster.runFor(Duration.ofMillis(300));
    }

    private RuthvenClient startClient() {
        SimulatedProcess process =
                startProcess("site-client-" + cluster.getRandom().nextLong());
        return new RuthvenClient(
                process,
                process.startEventLoop("client", 0),
                createConfig(SITE_IDS, List.of(), OPERATOR.name()),
                ClientSettings.DEFAULT);
    }

    private SimulatedProcess startProcess(String host) {
        return new SimulatedProcess(cluster.getNetwork(), host, fatalErrors::add);
    }

    private static ClusterConfig createConfig(List<Integer> voterIds, List<Integer> learnerIds, String token) {
        return ClusterConfig.of(
                voterIds.stream().collect(Collectors.toMap(id -> id, TakeoverScenarioTest::getAddress)),
                learnerIds.stream()
                        .map(id -> new LearnerAddress(new ReplicaAddress(id, getAddress(id), null), "london"))
                        .toList(),
                new Token(token));
    }

    private static InetSocketAddress getAddress(int id) {
        return InetSocketAddress.createUnresolved("site-" + id, 1);
    }
}
