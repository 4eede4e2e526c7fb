package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that cannot reach the leader A. Durations are in virtual time. */
class ForwardingScenarioTest extends ThreeReplicaFixture {
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void unreachableLeaderCostsLessThan140Ms(boolean dropsRequests, boolean dropsResponses) {
        scenario.commitFills(5);
        long term = a.getLeaderTerm();
        long startNs = cluster.getScheduler().getNowNs();
        scenario.separateClientFromLeader(dropsRequests, dropsResponses);
        scenario.commitFills(1);

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofMillis(140));
        assertThat(a.getLeaderTerm()).isEqualTo(term);
    }

    @Test
    void cutsAndOperatorCommandsWorkThroughAFollower() {
        scenario.separateClientFromLeader(true, true);

        assertThat(cluster.awaitResult(scenario.client.createCut("forwarded"))).isPresent();
        assertThat(cluster.awaitResult(scenario.client.callAsOperator(client -> client.transferLeadership(c.getId()))))
                .contains(c.getId());
    }

    @Test
    void clientReturnsToTheLeaderWithoutResending() {
        scenario.commitFills(1);
        scenario.separateClientFromLeader(true, true);
        scenario.commitFills(1);
        cluster.runFor(Duration.ofSeconds(4));
        cluster.getNetwork().healPartition();
        List<String> recipients = new ArrayList<>();
        scenario.interceptSubmissions((frame, socket) -> {
            if (frame.senderHost().equals(scenario.client.getHost())) {
                recipients.add(frame.recipientHost());
            }
            socket.accept(frame.bytes());
        });
        List<CompletableFuture<Result>> results = new ArrayList<>();
        for (int count = 0; count < 3000; count++) {
            results.add(scenario.client.submitCommand(scenario.createFill()));
            cluster.runFor(Duration.ofMillis(2));
        }

        assertThat(results).noneMatch(result -> cluster.awaitResult(result).status() == Status.DUPLICATE);
        assertThat(recipients).containsAnyOf(b.getHost(), c.getHost()).endsWith(a.getHost());
    }

    /** F31. The simulator checks each result and each client's order. */
    @Test
    void resetsOfTheForwardingConnectionsLoseNoResult() {
        List<SimulatedClient> gateways = Stream.generate(
                        () -> cluster.startClient(ClientSettings.DEFAULT.withReplica(b.getId())))
                .limit(3)
                .toList();
        List<CompletableFuture<Result>> rejections = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            gateways.forEach(gateway -> rejections.add(scenario.workload.submitFillBeforeItsAccount(gateway)));
            long position = cluster.getModel().getPosition();
            cluster.runUntil("a commit", () -> cluster.getModel().getPosition() > position);
            if (round % 10 == 0) {
                a.getProcess().resetRandomConnections();
            }
        }

        assertThat(rejections).map(cluster::awaitResult).containsOnly(Result.ofRejected(Reason.UNKNOWN_ACCOUNT));
    }

    @Test
    void clientLeavesAFollowerWhoseForwardingIsSilent() {
        scenario.commitFills(1);
        scenario.separateClientFromLeader(true, true);
        List<String> forwarders = new ArrayList<>();
        scenario.interceptSubmissions((frame, socket) -> {
            if (frame.recipientHost().equals(a.getHost())) {
                forwarders.add(frame.senderHost());
            }
            if (forwarders.indexOf(frame.senderHost()) != 0) {
                socket.accept(frame.bytes());
            }
        });
        CompletableFuture<Result> result = scenario.client.submitCommand(scenario.createFill());

        cluster.runFor(Duration.ofMillis(500));

        assertThat(result).isCompletedWithValueMatching(Result::isSuccess);
    }

    /** F32. */
    @Test
    void delayedRouteNeitherReordersNorDisplacesItsSuccessor() {
        scenario.commitFills(1);
        scenario.separateClientFromLeader(true, true);
        List<String> forwarders = new ArrayList<>();
        List<Runnable> delayedFrames = new ArrayList<>();
        scenario.interceptSubmissions((frame, socket) -> {
            boolean isForwarded = frame.recipientHost().equals(a.getHost());
            if (isForwarded) {
                forwarders.add(frame.senderHost());
            }
            if (isForwarded && frame.senderHost().equals(forwarders.get(0))) {
                delayedFrames.add(() -> socket.accept(frame.bytes()));
            } else {
                socket.accept(frame.bytes());
            }
        });
        CompletableFuture<Result> fill = scenario.workload.submitFillBeforeItsAccount(scenario.client);
        cluster.runUntil("a forwarded frame", () -> !delayedFrames.isEmpty());
        List<String> unreachable = List.of(a.getHost(), forwarders.get(0));
        cluster.getNetwork()
                .setPartition((sender, recipient) ->
                        (unreachable.contains(sender) && recipient.equals(scenario.client.getHost()))
                                || (unreachable.contains(recipient) && sender.equals(scenario.client.getHost())));
        scenario.commitFills(3);
        assertThat(fill).isCompletedWithValue(Result.ofRejected(Reason.UNKNOWN_ACCOUNT));
        long position = cluster.getModel().getPosition();

        delayedFrames.forEach(Runnable::run);
        cluster.runFor(Duration.ofMillis(100));

        assertThat(scenario.submitCommand(scenario.createFill())).isEqualTo(Result.ofApplied(position + 1));
    }

    @Test
    void lostRejectionSurvivesACheckpointAndARestartOfAllVoters() {
        scenario.commitFills(1);
        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(scenario.client.getHost()));
        CompletableFuture<Result> fill = scenario.workload.submitFillBeforeItsAccount(scenario.client);
        CompletableFuture<Result> checkpoint = scenario.client.submitCommand(new Checkpoint());
        long position = cluster.getModel().getPosition();
        cluster.runFor(Duration.ofSeconds(1));

        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        cluster.runFor(Duration.ofSeconds(4));
        cluster.getReplicas().forEach(SimulatedReplica::start);
        cluster.getNetwork().healPartition();

        assertThat(cluster.awaitResult(fill)).isEqualTo(Result.ofRejected(Reason.UNKNOWN_ACCOUNT));
        assertThat(cluster.awaitResult(checkpoint)).isEqualTo(Result.ofApplied(position + 3));
    }
}
