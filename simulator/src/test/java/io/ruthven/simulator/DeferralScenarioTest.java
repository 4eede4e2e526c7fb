package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.simulator.cluster.FeedInterceptor.Alteration;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commands that read rows on a sharded cluster. The simulator also checks every result and each client's order. */
class DeferralScenarioTest {
    private static final int LARGE_INSTRUMENT_ID = Integer.MAX_VALUE;

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(3, 3, 4));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ReferenceModel model = cluster.getModel();
    private final LocalDate tradeDate = scenario.workload.getGenerator().getTradeDate();
    private int idCount;

    DeferralScenarioTest() {
        new ShardOperator(cluster).awaitServingShards();
    }

    @Test
    void commandsAroundAnUnforeseenReadAreAppliedAndNotDuplicates() {
        List<Command> commands = new ArrayList<>(createFills(300));
        commands.add(200, createLargeFill());

        assertThat(awaitResults(submitCommands(scenario.client, commands)))
                .allMatch(result -> result.status() == Status.APPLIED);
        assertThat(model.getSkippedCommandCount()).isEqualTo(101);
    }

    @Test
    void foreseenReadsAreLoggedOnce() {
        scenario.commitFills(20);
        List<Command> commands = new ArrayList<>();
        IntStream.rangeClosed(1, 12).forEach(accountId -> commands.add(createOpening(accountId)));
        commands.add(new Split(createBackOfficeId(0), 1, 2, 1, "split"));
        commands.add(new UpdateAccount(new Account(1, "renamed", ""), Set.of(UpdateAccount.Field.NAME)));

        assertThat(awaitResults(submitCommands(scenario.client, commands))).allMatch(Result::isSuccess);
        assertThat(model.getSkippedCommandCount()).isZero();
        scenario.auditCluster();
    }

    @Test
    void instrumentWhoseEveryFillReadsIsDeferredOnce() {
        List<Fill> fills = Stream.generate(this::createLargeFill).limit(1000).toList();
        List<Cancel> cancels = fills.subList(900, 1000).stream()
                .map(fill -> new Cancel(new FillId(tradeDate, 1, "cancel-" + idCount++), fill.id()))
                .toList();

        assertThat(awaitResults(submitCommands(scenario.client, fills))).allMatch(Result::isSuccess);
        assertThat(awaitResults(submitCommands(scenario.client, cancels))).allMatch(Result::isSuccess);
        assertThat(model.getSkippedCommandCount()).isBetween(1L, 1000L);
    }

    /** The second gateway's copies must not wait with their originals, and the wait is no reason for an election. */
    @Test
    void onlyTheReadingClientWaitsForTwoCopies() {
        SimulatedClient other = cluster.startClient(ClientSettings.DEFAULT);
        activateCopyTable(other);
        cluster.getShards().subList(0, 2).forEach(SimulatedShardServer::kill);
        List<Fill> fills = createFills(20);

        CompletableFuture<Result> opening = scenario.client.submitCommand(createOpening(1));
        cluster.runFor(Duration.ofMillis(50));
        List<CompletableFuture<Result>> waiting = submitCommands(scenario.client, fills);
        cluster.runFor(Duration.ofMillis(50));
        assertThat(awaitResults(submitCommands(other, fills))).allMatch(result -> result.status() == Status.APPLIED);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(opening).isNotDone();
        assertThat(cluster.findLeader()).contains(scenario.leader);
        cluster.getShards().get(0).start();
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(opening).isDone();
        assertThat(cluster.awaitResult(opening).status()).isEqualTo(Status.APPLIED);
        assertThat(awaitResults(waiting)).allMatch(result -> result.status() == Status.DUPLICATE);
    }

    /** Only the last fill of the second gateway is in the log, behind a dependency. */
    @Test
    void copiesThatWereAdmittedBeforeTheirOriginalsWereSkippedApplyInOrder() {
        SimulatedClient other = cluster.startClient(ClientSettings.DEFAULT);
        activateCopyTable(other);
        cluster.getShards().forEach(server -> server.getProcess().setPaused(true));
        List<Fill> shared = createFills(20);
        blockCommits();
        var unused = scenario.client.submitCommand(createLargeFill());
        cluster.runFor(Duration.ofMillis(5));
        submitCommands(scenario.client, shared);
        cluster.runFor(Duration.ofMillis(5));
        List<CompletableFuture<Result>> copies = submitCommands(other, shared);
        CompletableFuture<Result> next = other.submitCommand(scenario.createFill());
        cluster.runFor(Duration.ofMillis(5));

        cluster.getNetwork().healPartition();

        assertThat(awaitResults(copies)).allMatch(result -> result.status() == Status.APPLIED);
        assertThat(cluster.awaitResult(next).status()).isEqualTo(Status.APPLIED);
        assertThat(model.getSkippedCommandCount()).isEqualTo(1 + shared.size() + 1);
    }

    /** In some rounds the originals are uncommitted when the copies arrive, and a ResumeClient already follows them. */
    @Test
    void copiesOfADeferredClientsFillsAreLogged() {
        SimulatedClient other = cluster.startClient(ClientSettings.DEFAULT);
        for (int round = 0; round < 20; round++) {
            SimulatedClient first = cluster.startClient(ClientSettings.DEFAULT);
            cluster.awaitResult(first.submitCommand(scenario.createFill()));
            activateCopyTable(other);
            List<Fill> shared = createFills(20);
            long skippedCount = model.getSkippedCommandCount();
            List<CompletableFuture<Result>> calls = new ArrayList<>(List.of(first.submitCommand(createLargeFill())));
            cluster.runFor(Duration.ofNanos(50_000L * (round + 1)));
            calls.addAll(submitCommands(first, shared));
            cluster.runUntil("a deferral", () -> model.getSkippedCommandCount() > skippedCount);
            blockCommits();
            calls.addAll(submitCommands(other, shared));
            calls.add(other.submitCommand(scenario.createFill()));
            cluster.runFor(Duration.ofMillis(10));

            cluster.getNetwork().healPartition();

            assertThat(awaitResults(calls)).allMatch(Result::isSuccess);
            first.getProcess().close();
        }
    }

    @Test
    void copiesThatPauseForSeveralTimeoutsAnswerTheLastWatch() {
        cluster.getShards().forEach(server -> server.getProcess().setPaused(true));
        CompletableFuture<Result> opening = scenario.client.submitCommand(createOpening(1));
        cluster.runFor(Duration.ofSeconds(3));

        cluster.getShards().forEach(server -> server.getProcess().setPaused(false));

        assertThat(cluster.awaitResult(opening).status()).isEqualTo(Status.APPLIED);
    }

    @Test
    void wrongAccountOfOneCopyIsOutvoted() {
        for (SimulatedShardServer server : cluster.getShards()) {
            int accountId = server.getId();
            server.getFeedInterceptor().setAlteration(Alteration.ACCOUNT_NAME);
            scenario.submitCommand(new PutAccount(new Account(accountId, "renamed-" + accountId, "")));
            cluster.runFor(Duration.ofMillis(100));
            server.getFeedInterceptor().setAlteration(null);
        }
        for (SimulatedShardServer server : cluster.getShards()) {
            scenario.submitCommand(new UpdateAccount(
                    new Account(server.getId(), "unstated", "desk"), Set.of(UpdateAccount.Field.DESK)));
        }

        assertThat(cluster.awaitResult(scenario.client.createCut("cut"))).isPresent();
    }

    /** The copies agree with each other and with the forged digests of their markers. */
    @Test
    void splitDoesNotReadRowsThatAreEquallyWrongInAllCopies() {
        cluster.getShards()
                .forEach(server -> server.getFeedInterceptor().setAlteration(Alteration.QUANTITY_AND_DIGEST));
        scenario.commitFills(20);
        CompletableFuture<Result> split =
                scenario.client.submitCommand(new Split(createBackOfficeId(1), 1, 2, 1, "split"));
        cluster.runFor(Duration.ofMillis(200));
        assertThat(split).isNotDone();

        cluster.getShards().forEach(server -> server.getFeedInterceptor().setAlteration(null));
        cluster.getShards().forEach(SimulatedShardServer::restart);

        assertThat(cluster.awaitResult(split).status()).isEqualTo(Status.APPLIED);
        scenario.auditCluster();
    }

    @Test
    void deferredCommandsApplyOnceAfterAnElection() {
        cluster.getShards().forEach(server -> server.getProcess().setPaused(true));
        List<Command> commands = new ArrayList<>(createFills(10));
        commands.add(5, createLargeFill());
        List<CompletableFuture<Result>> calls = submitCommands(scenario.client, commands);
        cluster.runUntil("a deferral", () -> model.getSkippedCommandCount() > 0);

        scenario.leader.kill();
        cluster.getShards().forEach(server -> server.getProcess().setPaused(false));

        assertThat(awaitResults(calls).subList(5, 11)).allMatch(result -> result.status() == Status.APPLIED);
    }

    private void activateCopyTable(SimulatedClient other) {
        List<Fill> fills = createFills(40);
        awaitResults(submitCommands(scenario.client, fills));
        awaitResults(submitCommands(other, fills));
        cluster.runFor(Duration.ofMillis(200));
    }

    private void blockCommits() {
        List<String> followerHosts =
                scenario.followers.stream().map(SimulatedReplica::getHost).toList();
        cluster.getNetwork()
                .setPartition((sender, recipient) ->
                        sender.equals(scenario.leader.getHost()) && followerHosts.contains(recipient));
    }

    private List<Fill> createFills(int count) {
        return Stream.generate(scenario::createFill).limit(count).toList();
    }

    private Fill createLargeFill() {
        long quantity = (idCount % 2 == 0 ? 1L : -1L) << 53;
        return Fill.of(
                new FillId(tradeDate, 1, "large-" + idCount++),
                1,
                LARGE_INSTRUMENT_ID,
                BigDecimal.valueOf(quantity),
                BigDecimal.ONE);
    }

    private OpeningPosition createOpening(int accountId) {
        return new OpeningPosition(createBackOfficeId(0), accountId, 1, BigDecimal.TEN, BigDecimal.ONE, "opening");
    }

    private FillId createBackOfficeId(int dayOffset) {
        return FillId.ofBackOffice(tradeDate.plusDays(dayOffset), "booking-" + idCount++);
    }

    private static List<CompletableFuture<Result>> submitCommands(
            SimulatedClient client, List<? extends Command> commands) {
        return commands.stream().map(client::submitCommand).toList();
    }

    private List<Result> awaitResults(List<CompletableFuture<Result>> calls) {
        return calls.stream().map(cluster::awaitResult).toList();
    }
}
