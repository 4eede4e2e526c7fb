package io.ruthven.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ScriptedReplica.Call;
import io.ruthven.client.changes.ChangeCursor;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final RuthvenClient client = cluster.connectClient(ClientSettings.DEFAULT);

    @Test
    void replicaWithoutTheSliceMapQueryIsUnsharded() {
        var map = client.getSliceMap();
        cluster.takeCall().sendFailure(ErrorCode.MALFORMED_REQUEST);
        assertThat(map).isCompletedWithValue(new Versioned<>(0, SliceMap.UNSHARDED));

        var forbidden = client.getSliceMap();
        cluster.takeCall().sendFailure(ErrorCode.FORBIDDEN);
        assertThat(forbidden).isCompletedExceptionally();
    }

    @Test
    void obtainsReadIndexOnceAndThenPresentsHighestPosition() {
        var first = client.readPositions(1);
        Call initial = cluster.takeCall();
        assertThat(initial.getBarrier()).isEqualTo(new ReadBarrier(Watermark.NONE, true));
        initial.sendAnswer(10);
        var result = client.submit(new Checkpoint());
        cluster.takeCall().sendResults(20, Result.ofApplied(20));

        var second = client.readPositions(1);
        assertThat(cluster.takeCall().getBarrier()).isEqualTo(new ReadBarrier(new Watermark(20, 1), false));
        assertThat(first).isCompletedWithValue(new Versioned<>(10, List.of()));
        assertThat(result).isCompleted();
        assertThat(second).isNotDone();
    }

    @Test
    void repeatsConcurrentReadWhoseAnswerWouldGoBackwards() {
        var first = client.readPositions(1);
        var second = client.readPositions(2);
        Call firstCall = cluster.takeCall();
        cluster.takeCall().sendAnswer(15);
        firstCall.sendAnswer(20);
        assertThat(first).isCompletedWithValue(new Versioned<>(20, List.of()));

        Call retry = cluster.takeCall();
        assertThat(retry.getBarrier().minimum().position()).isEqualTo(20);
        retry.sendAnswer(21);
        assertThat(second).isCompletedWithValue(new Versioned<>(21, List.of()));
    }

    @Test
    void readsFromFollowerWhicheverReplicaItChoseAtRandom() {
        for (int count = 0; count < 20; count++) {
            var read = cluster.connectClient(ClientSettings.DEFAULT).readPositions(1);
            cluster.advanceMs(0);

            assertThat(cluster.getReplica(1).hasCall()).isFalse();
            cluster.takeCall().sendAnswer(4);
            assertThat(read).isCompleted();
        }
    }

    @Test
    void returnsToFollowerAfterFallingBackToLeader() {
        var first = client.readPositions(1);
        while (!cluster.getReplica(1).hasCall()) {
            cluster.takeCall().sendFailure(ErrorCode.UNAVAILABLE);
            cluster.advanceMs(50);
        }
        cluster.takeCall().sendAnswer(4);
        assertThat(first).isCompleted();

        cluster.advanceMs(2000);
        var second = client.readPositions(1);

        assertThat(cluster.getReplica(1).hasCall()).isFalse();
        cluster.takeCall().sendAnswer(4);
        assertThat(second).isCompleted();
    }

    @Test
    void movesReadFromSilentReplica() {
        var read = client.readPositions(1);
        ScriptedReplica silent = cluster.getReplicas().stream()
                .filter(ScriptedReplica::hasCall)
                .findFirst()
                .orElseThrow();
        silent.takeCall();
        cluster.advanceMs(300);
        assertThat(silent.hasCall()).isFalse();
        cluster.takeCall().sendAnswer(4);
        assertThat(read).isCompletedWithValue(new Versioned<>(4, List.of()));
    }

    @Test
    void failsOnHistoryConflictAndOnTimeout() {
        var conflicting = client.readPositions(1);
        cluster.takeCall().sendFailure(ErrorCode.HISTORY_CONFLICT);
        assertThatThrownBy(() -> conflicting.getNow(null)).hasMessageContaining("history_conflict");

        var unanswered = client.readPositions(1);
        cluster.advanceMs(30_100);
        assertThatThrownBy(() -> unanswered.getNow(null)).hasMessageContaining("no replica answered within 30000 ms");
    }

    @Test
    void failsOnceClusterIsReplaced() {
        for (ScriptedReplica replica : cluster.getReplicas()) {
            replica.clusterId = new UUID(9, 9);
            replica.resetConnection();
        }
        var read = client.readPositions(1);
        cluster.advanceMs(100);
        assertThatThrownBy(() -> read.getNow(null)).hasMessageContaining("belongs to cluster " + new UUID(9, 9));
    }

    @Test
    void sendsNoProofToServerThatLacksToken() {
        for (ScriptedReplica replica : cluster.getReplicas()) {
            replica.token = new Token("other");
            replica.resetConnection();
        }
        var read = client.readPositions(1);
        cluster.advanceMs(100);
        assertThatThrownBy(() -> read.getNow(null)).hasMessageContaining("did not prove that it is replica");
        assertThat(cluster.getReplicas()).noneMatch(ScriptedReplica::hasReceivedProof);
    }

    @Test
    void repeatsDeskReadWhoseAnswerWouldGoBackwards() {
        var accountRead = client.readPositions(1);
        var deskRead = client.readPositions(new Query.Rows("rates", 0), 0);
        Call accountCall = cluster.takeCall();
        Call deskCall = cluster.takeCall();
        accountCall.sendAnswer(20);
        deskCall.sendAnswer(15);

        assertThat(accountRead).isCompleted();
        assertThat(deskRead).isNotDone();
        assertThat(cluster.takeCall().getBarrier().minimum().position()).isEqualTo(20);
    }

    @Test
    void obtainsReadIndexForFirstPositionReadAfterAnotherQuery() {
        var query = client.query(Query.Table.ACCOUNTS);
        cluster.takeCall().sendAnswer(10);
        assertThat(query).isCompleted();

        var read = client.readPositions(1);

        assertThat(cluster.takeCall().getBarrier()).isEqualTo(new ReadBarrier(new Watermark(10, 1), true));
        assertThat(read).isNotDone();
    }

    @Test
    void outdatedReadIsRepeatedWithAReadIndex() {
        var first = client.readPositions(1);
        cluster.takeCall().sendAnswer(10);
        var deskRead = client.readPositions(new Query.Rows("rates", 0), 0);
        var accountRead = client.readPositions(1);
        Call deskCall = cluster.takeCall();
        cluster.takeCall().sendAnswer(15);
        deskCall.sendAnswer(20);

        assertThat(List.of(first, deskRead)).allMatch(CompletableFuture::isDone);
        assertThat(accountRead).isNotDone();
        assertThat(cluster.takeCall().getBarrier()).isEqualTo(new ReadBarrier(new Watermark(20, 1), true));
    }

    @Test
    void invalidQueryFailsAloneAndIsNeverSent() {
        var reads = Stream.of(
                        null,
                        new Query.Rows(null, 1),
                        new Query.Rows("d".repeat(300_000), 0),
                        new Query.Positions(-1, 0))
                .map(client::query)
                .toList();
        cluster.advanceMs(1000);

        assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.getReplicas()).noneMatch(ScriptedReplica::hasCall);
    }

    @Test
    void closeFailsCallsThatWaitForAStoppedExecutor() {
        HistoryClient history = new HistoryClient(client, task -> {});
        var lookup = history.findFill(new FillId(LocalDate.of(2027, 1, 8), 1, "a"));
        cluster.takeCall().sendAnswer(10);

        client.close();
        cluster.advanceMs(0);

        assertThat(lookup).isCompletedExceptionally();
    }

    @Test
    void cutRequestReportsAHistoryConflict() {
        var cut = client.getCutClient().placeCut("cut", "");

        cluster.takeCall().sendFailure(ErrorCode.HISTORY_CONFLICT);

        assertThat(cut.handle((position, failure) ->
                        RequestFailedException.fromCause(failure).getCode()))
                .isCompletedWithValue(ErrorCode.HISTORY_CONFLICT);
    }

    @Test
    void waitsForAnAnswerThatArrivesSlowly() {
        var read = client.readPositions(1);
        ScriptedReplica replica = cluster.getReplicas().stream()
                .filter(ScriptedReplica::hasCall)
                .findFirst()
                .orElseThrow();
        Call call = replica.takeCall();
        replica.isPaused = true;
        for (int tick = 0; tick < 1600; tick++) {
            replica.partialByteCount += 2500;
            cluster.advanceMs(25);
        }
        assertThat(cluster.getReplicas()).noneMatch(ScriptedReplica::hasCall);

        replica.isPaused = false;
        call.sendAnswer(4);
        assertThat(read).isCompletedWithValue(new Versioned<>(4, List.of()));
    }

    @Test
    void slowPageOfAStreamIsNotRequestedTwiceFromTheOnlyReplica() {
        RuthvenClient pinned = cluster.connectClient(ClientSettings.DEFAULT.withReplica(2));
        assertThat(pinned.query(new ChangeCursor(ChangeSubscription.after(0)).createQuery()))
                .isNotDone();
        cluster.takeCall();
        cluster.advanceMs(300);

        assertThat(cluster.getReplica(2).hasCall()).as("second request").isFalse();
    }
}
