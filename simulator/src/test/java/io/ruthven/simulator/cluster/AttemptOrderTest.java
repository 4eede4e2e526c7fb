package io.ruthven.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.transport.Dialer;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.state.StateMachine;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Submits numbered attempts as a client of the wire protocol. Durations are in virtual time. */
class AttemptOrderTest {
    private final SimulatedCluster cluster = new SimulatedCluster(new Scheduler(1), 3, RaftSettings.DEFAULT, 100_000);
    private SimulatedReplica leader;

    private void bootstrapCluster() {
        cluster.bootstrap();
        cluster.runFor(Duration.ofSeconds(2));
        leader = cluster.findLeader().orElseThrow();
    }

    @Test
    void retryIsNotLoggedAgainAfterThousandsOfOtherClients() {
        bootstrapCluster();
        LeaderSession client = new LeaderSession();
        LeaderSession[] others = {new LeaderSession(), new LeaderSession()};
        int clientCount = 4200;
        long startPosition = cluster.getModel().getPosition();
        cluster.getReplicas().forEach(replica -> replica.getProcess().stallThreads("log", 500_000_000));

        var unusedOriginal = client.submitCommand(1, 1);
        cluster.runFor(Duration.ofMillis(10));
        for (int clientId = 2; clientId <= clientCount; clientId++) {
            var unused = others[clientId % others.length].submitCommand(clientId, 1);
        }
        cluster.runFor(Duration.ofMillis(300));
        assertThat(cluster.getModel().getPosition()).isEqualTo(startPosition);
        cluster.awaitResult(client.submitCommand(1, 2));

        assertThat(cluster.getModel().getPosition()).isEqualTo(startPosition + clientCount);
    }

    @Test
    void unnumberedAttemptDoesNotWaitForAnIndexThatALaterTermHasTruncated() {
        bootstrapCluster();
        LeaderSession client = new LeaderSession();
        cluster.getNetwork()
                .setPartition((sender, recipient) -> sender.equals(leader.getHost())
                        && cluster.getReplicas().stream()
                                .anyMatch(replica -> replica.getHost().equals(recipient)));
        for (int clientId = 50; clientId >= 1; clientId--) {
            var unused = client.submitCommand(clientId, Request.Submit.UNNUMBERED_ATTEMPT);
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.awaitResult(client.submitCommand(1, Request.Submit.UNNUMBERED_ATTEMPT));
        cluster.getNetwork().healPartition();
        cluster.runFor(Duration.ofSeconds(2));
        cluster.awaitResult(cluster.startClient(ClientSettings.DEFAULT)
                .callAsOperator(operator -> operator.transferLeadership(leader.getId())));

        CompletableFuture<Response> retry = new LeaderSession().submitCommand(1, Request.Submit.UNNUMBERED_ATTEMPT);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(retry)
                .isCompletedWithValueMatching(response -> response instanceof Response.Results results
                        && Result.decode(new ByteReader(results.results())).isSuccess());
    }

    /** Version 1 retains no result, and evaluating the fill again would apply it after the definitions that followed it. */
    @Test
    void retryOfARejectionOfVersion1IsUnknownAfterTheUpgrade() {
        cluster.getReplicas().forEach(replica -> replica.restartWithVersion(1));
        bootstrapCluster();
        Fill fill = Fill.of(new FillId(LocalDate.of(2027, 1, 4), 1, "early"), 1, 1, BigDecimal.ONE, BigDecimal.TEN);
        assertThat(submitAndAwait(1, 0, fill).status()).isEqualTo(Status.REJECTED);
        cluster.getReplicas().forEach(replica -> replica.restartWithVersion(StateMachine.VERSION));
        cluster.runFor(Duration.ofSeconds(3));
        leader = cluster.findLeader().orElseThrow();
        submitAndAwait(1, 1, new PutAccount(new Account(1, "account", "")));
        submitAndAwait(1, 2, new PutInstrument(new Instrument(1, "ACME", BigDecimal.ONE)));

        Result retry = submitAndAwait(2, 0, fill);

        assertThat(retry).isEqualTo(Result.ofUnknown(Reason.OUT_OF_ORDER));
        assertThat(cluster.getModel().getResults().isValidResult(fill, retry)).isTrue();
        Fill laterFill = Fill.of(new FillId(fill.id().tradeDate(), 1, "later"), 2, 1, BigDecimal.ONE, BigDecimal.TEN);
        Result rejection = submitAndAwait(2, 3, laterFill);
        assertThat(submitAndAwait(3, 3, laterFill))
                .isEqualTo(rejection)
                .isEqualTo(Result.ofRejected(Reason.UNKNOWN_ACCOUNT));
        assertThat(cluster.getModel().getResults().isValidResult(laterFill, retry))
                .isFalse();
    }

    /** An account has no identity that reveals its retry, and applying it again would undo the later update. */
    @Test
    void retryOfAnUpdateOfVersion1IsUnknownAfterTheUpgrade() {
        cluster.getReplicas().forEach(replica -> replica.restartWithVersion(1));
        bootstrapCluster();
        Command early = new PutAccount(new Account(1, "early", ""));
        assertThat(submitAndAwait(1, 0, early).status()).isEqualTo(Status.APPLIED);
        cluster.getReplicas().forEach(replica -> replica.restartWithVersion(StateMachine.VERSION));
        cluster.runFor(Duration.ofSeconds(3));
        leader = cluster.findLeader().orElseThrow();
        Command later = new PutAccount(new Account(1, "later", ""));
        assertThat(submitAndAwait(1, 1, later).status()).isEqualTo(Status.APPLIED);

        Result retry = submitAndAwait(2, 0, early);

        assertThat(retry).isEqualTo(Result.ofUnknown(Reason.OUT_OF_ORDER));
        assertThat(cluster.getModel().getResults().isValidResult(early, retry)).isTrue();
        assertThat(submitAndAwait(2, 1, later)).matches(Result::isSuccess);
        assertThat(cluster.getModel().getResults().isValidResult(later, retry)).isFalse();
    }

    private Result submitAndAwait(long attempt, long sequence, Command command) {
        Response response = cluster.awaitResult(
                new LeaderSession().submitCommand(new ClientSequence(1, sequence, 0), attempt, command));
        return Result.decode(new ByteReader(((Response.Results) response).results()));
    }

    private final class LeaderSession {
        private final SimulatedProcess process =
                cluster.startClient(ClientSettings.DEFAULT).getProcess();
        private final EventLoop loop = process.startEventLoop("session", 0);
        private final Dialer dialer = new Dialer(process, cluster.createConfig(SimulatedCluster.CLIENT_PRINCIPAL));
        private final long term = leader.getLeaderTerm();
        private final RequestConnection connection = cluster.awaitResult(CompletableFuture.supplyAsync(
                () -> new RequestConnection(dialer, loop, leader.getId(), Purpose.SESSION, null), loop));

        /** Submits the first command of {@code clientId}. It has no identity, so only its number reveals a retry. */
        CompletableFuture<Response> submitCommand(long clientId, long attempt) {
            return submitCommand(new ClientSequence(clientId, 0, 0), attempt, new AdvanceLogTime());
        }

        CompletableFuture<Response> submitCommand(ClientSequence sequence, long attempt, Command command) {
            Request request = new Request.Submit(term, attempt, Watermark.NONE, sequence, command.toBytes());
            CompletableFuture<Response> response = new CompletableFuture<>();
            loop.execute(() -> connection.send(request, response::complete));
            return response;
        }
    }
}
