package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.simulator.cluster.FeedInterceptor.Alteration;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.simulator.workload.ShardOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardScenarioTest {
    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(3, 3, 4));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ShardOperator operator = new ShardOperator(cluster);

    /** The copies agree with each other, so only the digest shows the error. */
    @ParameterizedTest
    @EnumSource(names = {"QUANTITY", "CASH", "REPEATED_DELTA", "LOST_DELTA", "QUANTITY_AND_DIGEST"})
    void equalErrorInAllCopiesDelaysACutUntilTheyHaveReloaded(Alteration alteration) {
        runWithAlteredFeed(cluster.getShards(), alteration, () -> scenario.commitFills(10));

        operator.start();
        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
        assertThat(cluster.getTrace().getCounts()).containsEntry(ShardCounter.DAMAGED_COPY_REPORTED.name(), 3L);
    }

    @Test
    void copyWithAWrongAccountIsReportedAsDamaged() {
        runWithAlteredFeed(cluster.getShards().subList(0, 1), Alteration.ACCOUNT_NAME, this::renameAccount);
        operator.start();

        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getTrace().getCounts()).containsEntry(ShardCounter.DAMAGED_COPY_REPORTED.name(), 1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyWithAnErrorThatNoDigestShowsIsOutvotedAndRepaired(boolean isFirstComparedByFile) {
        operator.awaitServingShards();
        cluster.getShards().get(0).getFeedInterceptor().addModulusToNextQuantity();
        scenario.commitFills(10);
        operator.start();

        if (isFirstComparedByFile) {
            scenario.submitCommand(new CheckpointSlices(false));
        } else {
            assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
        }
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getTrace().getCounts()).containsEntry(ShardCounter.DAMAGED_COPY_REPORTED.name(), 1L);
        cluster.getNetwork().setHostIsolated(cluster.getShards().get(1).getHost(), true);
        assertThat(cluster.awaitResult(scenario.client.createCut("repaired"))).isPresent();
    }

    /** The model checks the accounts and rows of the cut, but a cut has no dates. So the copies must also be refused. */
    @ParameterizedTest
    @EnumSource(names = {"ACCOUNT_NAME", "ROW_OF_ZEROS", "TRADE_DATE", "SCALES", "QUANTITY_AND_DIGEST"})
    void logRefusesTheCutOfTwoCopiesWhoseSourceAgreesWithThem(Alteration alteration) {
        alterTwoCopiesWithoutChecks(alteration);

        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
        assertThat(cluster.getTrace().getCounts()).containsEntry(ShardCounter.DAMAGED_COPY_REPORTED.name(), 2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCOUNT_NAME", "ROW_OF_ZEROS", "TRADE_DATE", "SCALES"})
    void logRefusesTheFilesOfTwoCopiesWhoseSourceAgreesWithThem(Alteration alteration) {
        alterTwoCopiesWithoutChecks(alteration);

        scenario.submitCommand(new CheckpointSlices(false));
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getTrace().getCounts()).containsEntry(ShardCounter.DAMAGED_COPY_REPORTED.name(), 2L);
        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
    }

    /** One follower can feed two copies. */
    @Test
    void wrongAccountInTwoCopiesIsNotConfirmed() {
        runWithAlteredFeed(cluster.getShards().subList(0, 2), Alteration.ACCOUNT_NAME, this::renameAccount);

        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
    }

    @Test
    void registrationOfAKilledProcessDoesNotStopItsSuccessor() {
        operator.awaitServingShards();
        SimulatedShardServer server = cluster.getShards().get(0);
        List<Runnable> delayedSubmissions = new ArrayList<>();
        scenario.interceptSubmissions((frame, socket) -> delayedSubmissions.add(() -> socket.accept(frame.bytes())));
        server.restart();
        cluster.runUntil("a registration", () -> !delayedSubmissions.isEmpty());
        server.losePower();
        cluster.getNetwork().setInterceptor(FrameInterceptor.NONE);
        server.start();
        operator.awaitServingShards();
        long position = cluster.getModel().getPosition();

        delayedSubmissions.forEach(Runnable::run);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getModel().getPosition()).isGreaterThan(position);
        cluster.getShards().get(1).kill();
        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pausedSourceOfTheFeedDelaysACutOnlyBriefly(int followerIndex) {
        operator.awaitServingShards();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.awaitResult(scenario.client.createCut("first"))).isPresent();
        scenario.followers.get(followerIndex).getProcess().setPaused(true);
        long startNs = cluster.getScheduler().getNowNs();

        scenario.commitFills(1);
        assertThat(cluster.awaitResult(scenario.client.createCut("second"))).isPresent();

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofMillis(300));
    }

    private void alterTwoCopiesWithoutChecks(Alteration alteration) {
        List<SimulatedShardServer> servers = cluster.getShards().subList(0, 2);
        servers.forEach(server -> server.getFeedInterceptor().dropChangeChecks());
        runWithAlteredFeed(servers, alteration, () -> {
            renameAccount();
            scenario.commitFills(10);
        });
        operator.start();
    }

    private void renameAccount() {
        scenario.submitCommand(new PutAccount(new Account(1, "renamed", "")));
    }

    private void runWithAlteredFeed(List<SimulatedShardServer> servers, Alteration alteration, Runnable action) {
        operator.awaitServingShards();
        servers.forEach(server -> server.getFeedInterceptor().setAlteration(alteration));
        action.run();
        cluster.runFor(Duration.ofMillis(100));
        servers.forEach(server -> server.getFeedInterceptor().setAlteration(null));
    }
}
