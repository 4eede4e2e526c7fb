package io.ruthven.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ScriptedReplica.Call;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubmissionTest {
    private static final Result UNKNOWN_ACCOUNT = Result.ofRejected(Reason.UNKNOWN_ACCOUNT);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedReplica leader = cluster.getReplica(1);
    private final ScriptedReplica successor = cluster.getReplica(2);
    private final RuthvenClient client = cluster.connectClient(
            ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(10)).withMaxPendingCommands(3));

    @Test
    void sendsQueuedCommandsInOneFrame() {
        var first = client.submit(createFill("a"));
        var second = client.submit(createFill("b"));
        Call call = leader.takeCall();
        assertThat(call.decodeCommands()).containsExactly(createFill("a"), createFill("b"));
        call.sendResults(8, Result.ofApplied(7), UNKNOWN_ACCOUNT);
        assertThat(first).isCompletedWithValue(Result.ofApplied(7));
        assertThat(second).isCompletedWithValue(UNKNOWN_ACCOUNT);
        assertThat(client.getHighestPosition()).isEqualTo(8);
    }

    @Test
    void resendsInOrderToNewLeaderWithoutTimePassing() {
        var first = client.submit(createFill("a"));
        Call stale = leader.takeCall();
        cluster.advanceMs(50); // Longer than the merge interval.
        var second = client.submit(createFill("b"));
        successor.announceLeader(2, 2);

        Call retry = successor.takeCall();
        assertThat(retry.getSubmit().term()).isEqualTo(2);
        assertThat(retry.decodeCommands()).containsExactly(createFill("a"));
        assertThat(successor.hasCall())
                .as("a second batch before the first result")
                .isFalse();
        retry.sendResults(7, Result.ofDuplicate(5));
        stale.sendResults(5, Result.ofApplied(5));
        assertThat(first).isCompletedWithValue(Result.ofDuplicate(5));
        assertThat(second).isNotDone();
        assertThat(successor.takeCall().decodeCommands()).containsExactly(createFill("b"));
    }

    @Test
    void countsElectionsInsteadOfTerms() {
        assertThat(client.getElectionCount()).isZero();
        successor.announceLeader(7_000_000_000L, 2);
        leader.announceLeader(7_000_000_000L, 2);
        assertThat(client.getElectionCount()).isEqualTo(1);
    }

    @Test
    void mergesResentBatchesWithSameSendHistory() {
        var first = client.submit(createFill("a"));
        leader.takeCall();
        var second = client.submit(new ReleaseCut(1));
        Call stale = leader.takeCall();
        var neverSent = client.submit(new ReleaseCut(2));
        leader.resetConnection();
        successor.announceLeader(2, 2);

        Call retry = successor.takeCall();
        assertThat(retry.decodeCommands()).containsExactly(createFill("a"), new ReleaseCut(1));
        stale.sendResults(6, Result.ofApplied(6));
        retry.sendResults(7, Result.ofDuplicate(5), Result.ofRejected(Reason.CUT_EXPIRED));
        successor.takeCall().sendResults(8, Result.ofRejected(Reason.CUT_EXPIRED));
        assertThat(first).isCompletedWithValue(Result.ofDuplicate(5));
        assertThat(second).isCompletedWithValue(Result.ofUnknown(Reason.CUT_EXPIRED));
        assertThat(neverSent).isCompletedWithValue(Result.ofRejected(Reason.CUT_EXPIRED));
    }

    @Test
    void sendsEveryCommandInFewFramesToSilentLeader() {
        RuthvenClient gateway = cluster.connectClient(ClientSettings.DEFAULT);
        List<Command> submitted = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            submitted.add(createFill("fill-" + index));
            assertThat(gateway.submit(submitted.get(index))).isNotDone();
            cluster.advanceMs(1);
        }
        cluster.advanceMs(500 / 16);

        List<Command> received = new ArrayList<>();
        int frameCount = 0;
        for (; leader.hasCall(); frameCount++) {
            received.addAll(leader.takeCall().decodeCommands());
        }
        assertThat(received).isEqualTo(submitted);
        assertThat(frameCount).isBetween(32, 100);
    }

    @Test
    void pacesFramesUntilSlowLeaderHasAnswered() {
        RuthvenClient gateway = cluster.connectClient(ClientSettings.DEFAULT);
        assertThat(gateway.submit(createFill("a"))).isNotDone();
        Call oldest = leader.takeCall();
        cluster.advanceMs(12);
        assertThat(gateway.submit(createFill("b"))).isNotDone();
        Call second = leader.takeCall();

        assertThat(gateway.submit(createFill("c"))).isNotDone();
        cluster.advanceMs(1);
        assertThat(gateway.submit(createFill("d"))).isNotDone();
        assertThat(leader.hasCall()).isFalse();
        cluster.advanceMs(1);
        assertThat(leader.takeCall().decodeCommands()).containsExactly(createFill("c"), createFill("d"));

        assertThat(gateway.submit(createFill("e"))).isNotDone();
        assertThat(leader.hasCall()).isFalse();
        oldest.sendResults(1, Result.ofApplied(1));
        second.sendResults(2, Result.ofApplied(2));
        assertThat(leader.takeCall().decodeCommands()).containsExactly(createFill("e"));
    }

    @Test
    void shortensThePacingIntervalAfterASilence() {
        RuthvenClient gateway = cluster.connectClient(ClientSettings.DEFAULT);
        assertThat(gateway.submit(createFill("a"))).isNotDone();
        Call oldest = leader.takeCall();
        cluster.advanceMs(801);
        assertThat(gateway.submit(createFill("b"))).isNotDone();
        assertThat(leader.takeCall().decodeCommands()).containsExactly(createFill("b"));
        assertThat(gateway.submit(createFill("c"))).isNotDone();
        cluster.advanceMs(6);
        oldest.sendResults(1, Result.ofApplied(1));
        assertThat(leader.takeCall().decodeCommands()).containsExactly(createFill("c"));

        assertThat(gateway.submit(createFill("d"))).isNotDone();
        assertThat(leader.hasCall()).isFalse();
        cluster.advanceMs(2);
        assertThat(leader.hasCall()).isTrue();
    }

    /** F34. */
    @Test
    void leavesDeposedLeaderThatKeepsAnsweringOverloaded() {
        var result = client.submit(createFill("a"));
        for (int count = 0; count < 10; count++) {
            leader.takeCall().sendFailure(ErrorCode.OVERLOADED);
            cluster.advanceMs(100);
        }
        Call stale = leader.takeCall();

        successor.announceLeader(2, 2);
        stale.sendFailure(ErrorCode.OVERLOADED);
        leader.announceLeader(1, 1);
        successor.takeCall().sendResults(7, Result.ofApplied(7));

        assertThat(result).isCompletedWithValue(Result.ofApplied(7));
        assertThat(client.submit(createFill("b"))).isNotDone();
        assertThat(successor.takeCall().decodeCommands()).containsExactly(createFill("b"));
        cluster.advanceMs(100);
        assertThat(leader.hasCall()).isFalse();
    }

    /** F34. */
    @Test
    void endsBackoffAtNoticeOfNewLeader() {
        assertThat(client.submit(createFill("a"))).isNotDone();
        leader.takeCall().sendFailure(ErrorCode.OVERLOADED);

        successor.announceLeader(2, 2);

        assertThat(successor.takeCall().decodeCommands()).containsExactly(createFill("a"));
    }

    @Test
    void lateResultOfTimedOutCommandCountsAsProgress() {
        var expired = client.submit(createFill("a"));
        Call late = leader.takeCall();
        cluster.advanceMs(11_000);
        assertThat(expired).isCompletedWithValue(Result.ofUnknown(Reason.TIMEOUT));
        var queued = client.submit(createFill("b"));
        Call following = leader.takeCall();
        cluster.advanceMs(9000);

        late.sendResults(1, Result.ofApplied(1));
        cluster.advanceMs(2000);
        following.sendResults(2, Result.ofApplied(2));

        assertThat(queued).isCompletedWithValue(Result.ofApplied(2));
    }

    @Test
    void timeoutAbandonsTheLaterCommandsToo() {
        var first = client.submit(createFill("a"));
        leader.takeCall();
        cluster.advanceMs(9000);
        var second = client.submit(createFill("b"));
        cluster.advanceMs(1100);

        successor.announceLeader(2, 2);

        assertThat(List.of(first, second))
                .allSatisfy(result -> assertThat(result).isCompletedWithValue(Result.ofUnknown(Reason.TIMEOUT)));
        assertThat(successor.hasCall()).isFalse();
    }

    @Test
    void stoppedClientSendsNoCommandAfterATimeout() {
        client.stopAtFirstTimeout();
        var first = client.submit(createFill("a"));
        leader.takeCall();
        cluster.advanceMs(10_100);

        var second = client.submit(createFill("b"));

        assertThat(leader.hasCall()).isFalse();
        assertThat(List.of(first, second))
                .allSatisfy(result -> assertThat(result).isCompletedWithValue(Result.ofUnknown(Reason.TIMEOUT)));
    }

    @Test
    void clientOfASiteLeavesALearnerThatCannotForward() {
        RuthvenClient siteClient = cluster.connectClient(ClientSettings.DEFAULT.withSite("main"));
        ScriptedReplica otherLearner = cluster.getReplica(3);
        List.of(successor, otherLearner)
                .forEach(learner -> learner.sendNotice(new Response.LeaderNotice(1, 1, true, true, false)));
        var result = siteClient.submit(new ReleaseCut(1));

        for (int elapsedMs = 0; elapsedMs < 100 && !otherLearner.hasCall(); elapsedMs++) {
            if (successor.hasCall()) {
                successor.takeCall().sendFailure(ErrorCode.UNAVAILABLE);
            }
            cluster.advanceMs(1);
        }
        assertThat(otherLearner.hasCall()).isTrue();
        otherLearner.takeCall().sendResults(5, Result.ofApplied(5));

        assertThat(result).isCompletedWithValue(Result.ofApplied(5));
    }

    @Test
    void probesOverloadedLeaderWithOldestBatchOnly() {
        var first = client.submit(createFill("a"));
        Call refused = leader.takeCall();
        var second = client.submit(createFill("b"));
        Call following = leader.takeCall();
        refused.sendFailure(ErrorCode.OVERLOADED);
        following.sendFailure(ErrorCode.OVERLOADED);
        cluster.advanceMs(100);

        Call probe = leader.takeCall();
        assertThat(probe.getSubmit().attempt())
                .isGreaterThan(refused.getSubmit().attempt());
        assertThat(leader.hasCall()).isFalse();
        probe.sendResults(1, Result.ofApplied(1));
        leader.takeCall().sendResults(2, Result.ofApplied(2));
        assertThat(first).isCompletedWithValue(Result.ofApplied(1));
        assertThat(second).isCompletedWithValue(Result.ofApplied(2));
    }

    @Test
    void reportsRejectedRetryAsUnknownWhileEarlierAttemptCanStillApply() {
        var result = client.submit(createFill("a"));
        leader.takeCall();
        leader.resetConnection();
        cluster.advanceMs(50);
        leader.takeCall().sendResults(1, UNKNOWN_ACCOUNT);
        assertThat(result).isCompletedWithValue(Result.ofUnknown(Reason.UNKNOWN_ACCOUNT));
    }

    @Test
    void trustsRejectionInLaterTermOnlyIfIdentityWasChecked() {
        var checked = client.submit(createFill("a"));
        var forbidden = client.submit(createFill("b"));
        var withoutIdentity = client.submit(new ReleaseCut(1));
        leader.takeCall();
        successor.announceLeader(2, 2);
        successor
                .takeCall()
                .sendResults(
                        3, UNKNOWN_ACCOUNT, Result.ofRejected(Reason.FORBIDDEN), Result.ofRejected(Reason.CUT_EXPIRED));
        assertThat(checked).isCompletedWithValue(UNKNOWN_ACCOUNT);
        assertThat(forbidden).isCompletedWithValue(Result.ofUnknown(Reason.FORBIDDEN));
        assertThat(withoutIdentity).isCompletedWithValue(Result.ofUnknown(Reason.CUT_EXPIRED));
    }

    @Test
    void timesOutAsUnknownAndIgnoresLateResult() {
        var expired = client.submit(createFill("a"));
        Call late = leader.takeCall();
        cluster.advanceMs(9_900);
        assertThat(expired).isNotDone();
        cluster.advanceMs(200);
        assertThat(expired).isCompletedWithValue(Result.ofUnknown(Reason.TIMEOUT));

        var next = client.submit(createFill("b"));
        Call current = leader.takeCall();
        late.sendResults(1, Result.ofApplied(1));
        current.sendResults(2, Result.ofApplied(2));
        assertThat(next).isCompletedWithValue(Result.ofApplied(2));
    }

    @Test
    void replacesSilentConnection() {
        leader.isPaused = true;
        var result = client.submit(createFill("a"));
        leader.takeCall();
        cluster.advanceMs(3_200);
        assertThat(client.describeConnectionFailures()).isEqualTo("replica 1: no response to a liveness probe");
        leader.isPaused = false;
        cluster.advanceMs(5_200);
        leader.takeCall().sendResults(1, Result.ofApplied(1));
        assertThat(result).isCompletedWithValue(Result.ofApplied(1));
    }

    @Test
    void retriesIfResultCountIsWrong() {
        var result = client.submit(createFill("a"));
        leader.takeCall().sendResults(2, Result.ofApplied(1), Result.ofApplied(2));
        cluster.advanceMs(50);
        leader.takeCall().sendResults(3, Result.ofDuplicate(1));
        assertThat(result).isCompletedWithValue(Result.ofDuplicate(1));
    }

    @Test
    void boundsPendingCommandsAndReportsThemOnClose() {
        List<String> results = new ArrayList<>();
        ResultListener listener = (token, status, reason, position) -> results.add(token + " " + status + " " + reason);
        byte[] fill = createFill("a").toBytes();
        for (int token = 1; token <= 4; token++) {
            assertThat(client.trySubmit(fill, 0, fill.length, token, listener)).isEqualTo(token <= 3);
        }
        assertThatThrownBy(() -> client.submit(fill, 0, fill.length, 5, listener))
                .hasMessageContaining("cannot block");
        assertThatThrownBy(() -> client.trySubmit(fill, 0, fill.length - 1, 6, listener))
                .isInstanceOf(IllegalArgumentException.class);
        client.close();
        cluster.advanceMs(0);
        assertThat(results)
                .containsExactly("1 UNKNOWN CLIENT_CLOSED", "2 UNKNOWN CLIENT_CLOSED", "3 UNKNOWN CLIENT_CLOSED");
    }

    @Test
    void runsCapacityCallbackOnceAResultHasFreedCapacity() {
        Stream.of("a", "b", "c")
                .forEach(id -> assertThat(client.submit(createFill(id))).isNotDone());
        Call call = leader.takeCall();
        client.runWhenCapacityAvailable(
                () -> assertThat(client.submit(createFill("d"))).isNotDone());
        assertThat(leader.hasCall()).isFalse();

        call.sendResults(3, Result.ofApplied(1), Result.ofApplied(2), Result.ofApplied(3));

        assertThat(leader.takeCall().decodeCommands()).containsExactly(createFill("d"));
    }

    @Test
    void pinnedClientFollowsNoRedirect() {
        RuthvenClient pinned = cluster.connectClient(ClientSettings.DEFAULT.withReplica(2));
        var result = pinned.submit(createFill("a"));
        successor.takeCall().sendFailure(ErrorCode.NOT_LEADER);
        cluster.advanceMs(31_000);
        assertThat(result).isCompletedWithValue(Result.ofUnknown(Reason.NO_QUORUM));
        assertThat(leader.hasCall()).isFalse();
    }

    @Test
    void ignoresEmptyReplicaThatJoinsAnotherCluster() {
        successor.clusterId = null;
        successor.resetConnection();
        cluster.advanceMs(50);
        successor.clusterId = new UUID(9, 9);
        successor.announceLeader(5, 2);
        assertThat(client.getLeaderId()).isEqualTo(1);
        assertThat(client.describeConnectionFailures()).contains("belongs to cluster " + successor.clusterId);
    }

    private static Fill createFill(String text) {
        return Fill.of(new FillId(LocalDate.of(2027, 1, 8), 1, text), 1, 1, BigDecimal.ONE, BigDecimal.TEN);
    }

    @Test
    void nullHistoryTokenFailsOnlyItsCall() {
        var verification = client.verifyHistory(null);
        var result = client.submit(createFill("a"));
        leader.takeCall().sendResults(1, Result.ofApplied(1));
        assertThat(verification).isCompletedExceptionally();
        assertThat(result).isCompletedWithValue(Result.ofApplied(1));
    }

    @Test
    void readOfInvalidIdIsNotFoundWithoutRequest() {
        for (var read : List.of(
                client.readPositions(0),
                client.readPositions(-1),
                client.readPositions(1, -1, 0),
                client.readPositions(new Query.Rows("", -1), 0))) {
            assertThat(read).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("is not defined");
        }
        assertThat(leader.hasCall()).isFalse();
    }
}
