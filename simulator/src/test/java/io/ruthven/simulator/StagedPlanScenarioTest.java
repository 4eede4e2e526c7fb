package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.server.sequencer.apply.HeapBudget;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged plans on both topologies. The model checks every result, and every cut for all of an action or none. */
class StagedPlanScenarioTest {
    private static final int INSTRUMENT_ID = 1000;
    private static final int FIRST_HOLDER_ID = 5000;

    /** Each holder is one part, so a plan takes several commits. */
    private static final int HOLDER_COUNT = 90;

    private Scenario scenario;
    private SimulatedCluster cluster;
    private SimulatedClient gateway;
    private LocalDate exDate;
    private Split split;
    private int idCount;

    @AfterEach
    void auditCluster() {
        scenario.auditCluster();
    }

    /** The stalled worker stands for a long scan of the ex-date's history. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void slowPlanDelaysNoFillEvenOfItsInstrument(boolean isSharded, boolean isReversed) {
        startCluster(isSharded);
        Split first = new Split(FillId.ofBackOffice(exDate, "first"), INSTRUMENT_ID, 3, 1, "starts the worker");
        Reversal reversal = new Reversal(FillId.ofBackOffice(exDate, "reversal"), first.id(), "error");
        assertThat(scenario.submitCommand(first).status()).isEqualTo(Status.APPLIED);
        if (!isReversed) {
            assertThat(scenario.submitCommand(reversal).status()).isEqualTo(Status.APPLIED);
        }
        getLeader().getProcess().stallThreads("plan", Duration.ofSeconds(15).toNanos());
        long term = getLeader().getLeaderTerm();

        CompletableFuture<Result> action = scenario.client.submitCommand(isReversed ? reversal : split);
        for (int index = 0; index < 28; index++) {
            CompletableFuture<Result> fill = gateway.submitCommand(createFill(index));
            cluster.runFor(Duration.ofMillis(100));
            assertThat(fill).isCompletedWithValueMatching(result -> result.status() == Status.APPLIED);
            cluster.runFor(Duration.ofMillis(400));
        }

        assertThat(action).isNotDone();
        assertThat(cluster.awaitResult(action).status()).isEqualTo(Status.APPLIED);
        assertThat(getLeader().getLeaderTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextLeaderPlansAgain(boolean isSharded) {
        startCluster(isSharded);
        CompletableFuture<Result> action = submitAndAwaitFirstPart(split);
        SimulatedReplica leader = getLeader();

        leader.kill();

        assertThat(action).isNotDone();
        takeCutsUntilApplied(action);
        assertThat(countParts()).isGreaterThan(HOLDER_COUNT);
        leader.start();
    }

    @Test
    void planStartsAgainIfShardServersDieBeforeTheyReport() {
        startCluster(true);
        assertThat(scenario.submitCommand(split).status()).isEqualTo(Status.APPLIED);
        List<SimulatedShardServer> victims = cluster.getShards().subList(0, 2);
        // The history that the reversal would scan decides that it is staged, so no watch precedes the scan.
        cluster.awaitResult(gateway.submitCommand(createFill(1)));
        victims.forEach(SimulatedShardServer::kill);

        CompletableFuture<Result> action =
                scenario.client.submitCommand(new Reversal(FillId.ofBackOffice(exDate, "undo"), split.id(), "error"));
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.awaitResult(gateway.submitCommand(createFill(0))).status())
                .isEqualTo(Status.APPLIED);

        assertThat(action).isNotDone();
        victims.forEach(SimulatedShardServer::start);
        takeCutsUntilApplied(action);
    }

    @Test
    void shardServerThatDiesBetweenThePartsReceivesTheWholeAction() {
        startCluster(true);
        CompletableFuture<Result> action = submitAndAwaitFirstPart(split);

        cluster.getShards().get(0).kill();
        takeCutsUntilApplied(action);
        cluster.getShards().get(0).start();
        new ShardOperator(cluster).awaitServingShards();
        cluster.getShards().get(1).kill();

        assertThat(cluster.awaitResult(gateway.createCut("restarted"))).isPresent();
        cluster.getShards().get(1).start();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkpointWaitsForTheCommit(boolean isSharded) {
        startCluster(isSharded);
        CompletableFuture<Result> action = submitAndAwaitFirstPart(split);

        Result checkpoint = cluster.awaitResult(gateway.submitCommand(new Checkpoint()));

        assertThat(cluster.awaitResult(action).position()).isLessThan(checkpoint.position());
        assertThat(countParts()).isEqualTo(HOLDER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void planThatExceedsTheHeapIsRefusedWithoutAnElection(boolean isSharded) {
        startCluster(isSharded);
        SimulatedReplica leader = getLeader();
        leader.setHeapBudget(new HeapBudget(() -> 1000, 1 << 30));
        SimulatedClient operator = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(2)));

        Result refused = cluster.awaitResult(operator.submitCommand(split));

        assertThat(refused).isEqualTo(Result.ofRejected(Reason.ACTION_TOO_LARGE));
        assertThat(countParts()).isZero();
        assertThat(cluster.awaitResult(gateway.submitCommand(createFill(0))).status())
                .isEqualTo(Status.APPLIED);
        assertThat(getLeader()).isEqualTo(leader);
        leader.setHeapBudget(HeapBudget.UNLIMITED);
        assertThat(scenario.submitCommand(split).status()).isEqualTo(Status.APPLIED);
    }

    @Test
    void planThatExceedsTheHeapIsRefusedBeforeTheClientsTimeout() {
        startCluster(true);
        SimulatedReplica leader = getLeader();
        leader.setHeapBudget(new HeapBudget(() -> 1000, 1 << 30));
        SimulatedClient operator = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(10)));

        CompletableFuture<Result> action = operator.submitCommand(split);
        cluster.runFor(Duration.ofSeconds(8));

        assertThat(action).isCompletedWithValue(Result.ofRejected(Reason.ACTION_TOO_LARGE));
        leader.setHeapBudget(HeapBudget.UNLIMITED);
        assertThat(scenario.submitCommand(split).status()).isEqualTo(Status.APPLIED);
    }

    @Test
    void reversalThatFollowsItsOriginalAtOnceIsStagedToo() {
        startCluster(false);

        CompletableFuture<Result> action = scenario.client.submitCommand(split);
        Result reversal =
                scenario.submitCommand(new Reversal(FillId.ofBackOffice(exDate, "undo"), split.id(), "error"));

        assertThat(List.of(cluster.awaitResult(action), reversal))
                .allMatch(result -> result.status() == Status.APPLIED);
        assertThat(countParts()).isEqualTo(2 * HOLDER_COUNT);
    }

    private void startCluster(boolean isSharded) {
        scenario = new Scenario(3, isSharded ? SimulatedShardServer.createTopology(3, 3, 4) : ShardTopology.UNSHARDED);
        cluster = scenario.cluster;
        cluster.restartWithMaxInlineRowCount(0);
        cluster.awaitHealthyReplicas();
        if (isSharded) {
            new ShardOperator(cluster).awaitServingShards();
        }
        gateway = cluster.startClient(ClientSettings.DEFAULT);
        exDate = scenario.workload.getGenerator().getTradeDate();
        split = new Split(FillId.ofBackOffice(exDate, "split"), INSTRUMENT_ID, 2, 1, "2 for 1");
        scenario.submitCommand(new PutInstrument(new Instrument(INSTRUMENT_ID, "WIDE", BigDecimal.ONE)));
        for (int accountId = FIRST_HOLDER_ID; accountId < FIRST_HOLDER_ID + HOLDER_COUNT; accountId++) {
            var unused = gateway.submitCommand(new PutAccount(new Account(accountId, "holder-" + accountId, "")));
            unused = gateway.submitCommand(createFill(exDate.minusDays(1), accountId));
        }
        cluster.runUntil("the holders", gateway::isIdle);
    }

    private CompletableFuture<Result> submitAndAwaitFirstPart(Command action) {
        CompletableFuture<Result> result = scenario.client.submitCommand(action);
        cluster.runUntil("the first part", () -> countParts() > 0);
        return result;
    }

    private void takeCutsUntilApplied(CompletableFuture<Result> action) {
        for (int index = 0; !action.isDone(); index++) {
            var unused = gateway.submitCommand(createFill(index));
            cluster.awaitResult(gateway.createCut("cut-" + idCount));
            cluster.runFor(Duration.ofMillis((long) index * index));
        }
        assertThat(cluster.awaitResult(action)).matches(Result::isSuccess);
        assertThat(cluster.awaitResult(gateway.createCut("last"))).isPresent();
    }

    /** Fills alternate between the old and the new units. */
    private Fill createFill(int index) {
        return createFill(exDate.minusDays(index % 2), FIRST_HOLDER_ID + index % HOLDER_COUNT);
    }

    private Fill createFill(LocalDate date, int accountId) {
        return Fill.of(
                new FillId(date, 1, "wide-" + idCount++), accountId, INSTRUMENT_ID, BigDecimal.TEN, BigDecimal.ONE);
    }

    private long countParts() {
        return cluster.getTrace().getCounts().getOrDefault(Counter.STAGED_PART_LOGGED.name(), 0L);
    }

    private SimulatedReplica getLeader() {
        return cluster.findLeader().orElseThrow();
    }
}
