package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What clients observe around a change of leader. A leads at first. docs/guarantees.md lists the scenario numbers. */
class FailoverScenarioTest extends ThreeReplicaFixture {
    /** F06. */
    @Test
    void newLeaderWhoseShardsTrailTheCommitIndexDeduplicatesRetries() {
        Duration stall = Duration.ofSeconds(10);
        long stallEndNs = cluster.getScheduler().getNowNs() + stall.toNanos();
        scenario.followers.forEach(follower -> follower.getProcess().stallThreads("shard", stall.toNanos()));
        List<Fill> fills = createFills(20);
        List<Result> originals = awaitResults(submitFills(scenario.client, fills));
        cluster.isolateReplicas(List.of(a));
        awaitOtherLeader();

        assertDuplicates(fills, originals);
        assertThat(cluster.getScheduler().getNowNs()).isLessThan(stallEndNs);
        cluster.getNetwork().healPartition();
    }

    /** F19. The audit compares the cut from every replica with the model. */
    @Test
    void commandsAppendedBeforeACutAppliesDoNotAffectIt() {
        scenario.commitFills(5);
        cluster.isolateReplicas(List.of(a));
        CompletableFuture<Result> cut = scenario.client.submitCommand(new CreateCut("early", ""));
        cluster.runFor(Duration.ofMillis(20));
        scenario.workload.getGenerator().advanceTradeDate();
        var laterCalls = submitFills(
                cluster.startClient(ClientSettings.DEFAULT), createFills(Scenario.CHECKPOINT_COMMAND_COUNT));
        cluster.runFor(Duration.ofMillis(50));
        assertThat(cut).isNotDone();
        cluster.getNetwork().healPartition();

        assertThat(cluster.awaitResult(cut).status()).isEqualTo(Status.APPLIED);
        assertThat(awaitResults(laterCalls))
                .allMatch(result -> result.position() > cut.join().position());
    }

    /** F22. */
    @Test
    void retriesStayDuplicatesAfterCheckpointInstallationAndANewTradeDate() {
        List<Fill> fills = createFills(20);
        List<Result> originals = awaitResults(submitFills(scenario.client, fills));
        scenario.workload.getGenerator().advanceTradeDate();
        scenario.commitFills(4 * Scenario.CHECKPOINT_COMMAND_COUNT);

        for (SimulatedReplica replica : List.of(b, c, a)) {
            replica.eraseDisk();
            replica.start();
            cluster.awaitHealthyReplicas();
            assertDuplicates(fills, originals);
        }
    }

    /** F23. */
    @Test
    void fillThatADeposedLeaderReplicatedIsUnknownAndNotRejected() {
        Fill fill = scenario.createFill();

        assertThat(cluster.awaitResult(submitToDeposedLeader(fill)).status()).isEqualTo(Status.UNKNOWN);
        cluster.getNetwork().healPartition();
        assertThat(scenario.submitCommand(fill).status()).isEqualTo(Status.DUPLICATE);
    }

    @Test
    void deposedLeaderForwardsTheRetryOnceItHearsItsSuccessor() {
        Fill fill = scenario.createFill();
        CompletableFuture<Result> call = submitToDeposedLeader(fill);
        cluster.getNetwork().healPartition();

        assertThat(cluster.awaitResult(call).status()).isEqualTo(Status.DUPLICATE);
        assertThat(scenario.submitCommand(fill)).isEqualTo(call.join());
    }

    @Test
    void resendToANewLeaderReportsTheCancelThatItsPredecessorAcknowledged() {
        Fill fill = scenario.commitFills(1).get(0);
        Cancel cancel = new Cancel(new FillId(fill.id().tradeDate(), fill.id().source(), "cancel"), fill.id());
        // The followers store the cancel, but cannot apply it before the resend arrives.
        scenario.followers.forEach(follower -> follower.getProcess()
                .stallThreads("prepare", Duration.ofSeconds(1).toNanos()));
        awaitResults(submitFills(scenario.client, createFills(1000)));
        assertThat(scenario.submitCommand(cancel).status()).isEqualTo(Status.APPLIED);
        a.kill();

        assertThat(scenario.submitCommand(fill).reason()).isEqualTo(Reason.CANCELLED);
        a.start();
    }

    private CompletableFuture<Result> submitToDeposedLeader(Fill fill) {
        SimulatedClient gateway = cluster.startClient(
                ClientSettings.DEFAULT.withReplica(a.getId()).withTimeout(Duration.ofSeconds(3)));
        awaitResults(submitFills(gateway, createFills(1)));
        cluster.getNetwork()
                .setPartition((sender, recipient) ->
                        recipient.equals(a.getHost()) && (sender.equals(b.getHost()) || sender.equals(c.getHost())));
        CompletableFuture<Result> call = gateway.submitCommand(fill);
        awaitOtherLeader();
        cluster.runUntil("A to step down", () -> a.getLeaderTerm() == 0);
        return call;
    }

    /** F24. */
    @Test
    void readsDuringARestartOfAllVotersIncludeEveryAcknowledgedFill() {
        int accountId = scenario.commitFills(Scenario.CHECKPOINT_COMMAND_COUNT)
                .get(0)
                .execution()
                .accountId();
        long acknowledgedPosition =
                scenario.submitCommand(scenario.createFill()).position();
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        var reads = cluster.getReplicas().stream()
                .map(replica -> cluster.startClient(ClientSettings.DEFAULT.withReplica(replica.getId()))
                        .readPositions(accountId, 0, 0))
                .toList();

        for (SimulatedReplica replica : cluster.getReplicas()) {
            assertThat(reads).noneMatch(CompletableFuture::isDone);
            replica.start();
            cluster.runFor(Duration.ofSeconds(1));
        }

        for (var read : reads) {
            var answer = cluster.awaitResult(read).orElseThrow();
            assertThat(answer.position()).isGreaterThanOrEqualTo(acknowledgedPosition);
            assertThat(answer.value()).isNotEmpty();
        }
    }

    private List<Fill> createFills(int fillCount) {
        return Stream.generate(scenario::createFill).limit(fillCount).toList();
    }

    private static List<CompletableFuture<Result>> submitFills(SimulatedClient client, List<Fill> fills) {
        return fills.stream().map(client::submitCommand).toList();
    }

    private List<Result> awaitResults(List<CompletableFuture<Result>> calls) {
        return calls.stream().map(cluster::awaitResult).toList();
    }

    private void awaitOtherLeader() {
        cluster.runUntil("another leader", () -> b.getLeaderTerm() > 0 || c.getLeaderTerm() > 0);
    }

    private void assertDuplicates(List<Fill> fills, List<Result> originals) {
        assertThat(awaitResults(submitFills(cluster.startClient(ClientSettings.DEFAULT), fills)))
                .isEqualTo(originals.stream()
                        .map(original -> Result.ofDuplicate(original.position()))
                        .toList());
    }
}
